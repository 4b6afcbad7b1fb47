# Bug 824: one cut link cost both its nodes

**Found** by a model that had not written the code, testing the record under faults.

**How it showed.** A job on four nodes went on with two.

**Cause.** Bystanders name both ends, and their votes against the second remained after the first had gone.

**Fix.** A node is cleared once the far ends of all its failed links have gone.

**Test.** `a_cut_link_costs_one_of_its_ends` in `tests/cli/jobs/test_job_script.py`.

# Bug 820: one cut link passed for an outage, and the job gave up

**Found** by a model that had not written the code, testing the record under faults.

**How it showed.** In a TCP job on three nodes, the link between the second and third failed. Ten attempts left nobody out. It came with the fix of 724.

**Cause.** Every rank names both ends of a cut. `job.sh` took a bystander's word for a failure of that node's own links.

**Fix.** A link has failed only if its two ends miss each other.

**Test.** `a_cut_link_costs_one_of_its_ends` in `tests/cli/jobs/test_job_script.py`.

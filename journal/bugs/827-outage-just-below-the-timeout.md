# Bug 827: an outage that ended shortly before the timeout cost nodes

**Found** by a model that had not written the code, testing the record under faults.

**How it showed.** Under MPI, an outage of 7 s with a timeout of 8 s cost one or two of four nodes.

**Cause.** Only some links were back at the timeout, and `job.sh` kept only each rank's last wait.

**Fix.** It also keeps what a rank has stated twice in a row during the wait. If by that all missed all, the verdict is [in doubt](../facts-of-an-attempt.md#what-counts-as-evidence), and has to repeat.

**Test.** `what_an_outage_may_explain_counts_only_twice_in_a_row` in `tests/cli/jobs/test_job_script.py`.

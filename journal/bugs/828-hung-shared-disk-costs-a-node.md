# Bug 828: a shared disk that hung for all cost a node

**Found** by a model that had not written the code, testing the record under faults.

**How it showed.** The disk froze just after the rendezvous. One rank stood still, and the others gave up on it.

**Cause.** The fix of 722 stopped the clock in one wait only.

**Fix.** At any timeout, `job.sh` touches the run folder. If that takes over 2 s, the verdict is [in doubt](../facts-of-an-attempt.md#what-counts-as-evidence), and has to repeat. A hung mount on the script's own node so costs one more timeout.

**Test.** `silence_while_the_disk_hangs_for_the_script_too_counts_only_twice_in_a_row` in `tests/cli/jobs/test_job_script.py`.

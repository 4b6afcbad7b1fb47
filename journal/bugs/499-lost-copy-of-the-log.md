# Bug 499: a lost copy of the log was not restored

**Found** in 0.7.1 by a model that had not written the code, in its review of the design.

**How it showed.** The second machine's log was removed during a script. After a later loss of the first disk, `resume` gave a wrong record with status 0.

**Cause.** A save wrote only the new entries, behind a hole. At the `resume`, the log was checked only against the steps in the first machine's folder.

**Fix.** Each save checks that a copy still leads up to the new entries, and sends all of the log if it does not. The run's end checks all of every copy. A start compares the log with the steps of all machines before it writes. See [the log's copies](../log-copies.md).

**Test.** `tests/python/test_nest_log.py`: `another_machines_copy_is_restored_by_the_scripts_end`. `tests/cli/saving/test_change_logs.py`: `a_log_that_ends_before_another_machines_checkpoint_is_refused_and_kept`.

# Bug 502: `resume` trusted a log whose sync had failed

**Found** in 0.7.1 by a model that had not written the code, in its comparison of the code with the system's manuals.

**How it showed.** One `fsync` of a machine's log failed. The next `resume` saved further steps, but that disk never got the log.

**Cause.** Linux reports a failed write once, and then treats the pages as clean. The `resume` read them from memory, and its own sync succeeded.

**Fix.** Each start and recovery writes every copy into a new file. See [the log's copies](../log-copies.md) for the options and the cost.

**Test.** `tests/cli/saving/test_change_logs.py`: `a_log_that_may_be_in_memory_only_is_written_anew_before_a_save`. It follows the system calls, since a device that fails needs root.

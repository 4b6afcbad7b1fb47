# Bug 886: three seconds of write errors on the first machine ended a script

**Found** in 0.8.0 by a model that had not written the code, and tested the fix of bug 742.

**How it showed.** A script on two machines, without `--out`, died with a bare `OSError`. The retry after 10 s never came.

**Cause.** The first retry comes at once, and makes a new temporary folder on the disk that still fails. Only `RunStopped` counted as a failed try.

**Fix.** An `OSError` while a retry starts the program counts as a failed try, and the last one is raised as `RunStopped`.
[Bug 1010](1010-write-errors-at-the-end-of-a-call.md) is its rest.

**Test.** `tests/python/test_nest_passing_faults.py`: `a_write_error_in_a_restart_counts_as_a_failed_try`.

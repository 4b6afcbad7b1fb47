# Bug 161: with SIGCHLD ignored, Python took every failure for a success

**Found by.** Suspected by a model that tested 0.4.0 independently, and reproduced by the model that mended it.

**How it showed.** `run` returned for a model that was refused, `weights` gave an empty table, and `compare` was true of
different runs.

**Cause.** The kernel then drops a child's exit status, and `subprocess` reports 0.

**Fix.** While a command runs, the signal has its default handling. Only the main thread can change that, so another
gets an error.

**Test.** `tests/python/test_outcomes.py`: `test_a_failure_is_one_although_sigchld_is_ignored`.

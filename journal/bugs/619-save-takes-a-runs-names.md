# Bug 619: `Model.save` wrote into a run's own names

**Found** in 0.7.1 by a model that had not written the code, in its test of the library and its inputs.

**How it showed.** `save("run/machine-0.json")` succeeded, and the run could no longer be resumed.

**Cause.** The check ran only for a file that exists.

**Fix.** It always runs, before any folder is made. That costs one start of the program. The package's own temporary models skip it.

**Test.** `tests/python/test_protected_files.py`: `a_save_takes_no_name_that_a_run_may_yet_use`.

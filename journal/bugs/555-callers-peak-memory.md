# Bug 555: `rehearse` and `reference` report their caller's memory

**Found by.** A model that had not written the code, testing the readers of results of 0.7.1.

**How it showed.** From a script that had held 800 MB, a rehearsal of 35 MB reported 835 MB.

**Cause.** Linux carries `ru_maxrss` over an `exec`.

**Fix.** The peak is `VmHWM`, which starts anew.

**Test.** `test_the_peak_memory_is_not_that_of_the_caller` in `tests/cli/planning/test_rehearse.py`.

# Bug 162: Python's readers did not say that a run was unfinished

**Found by.** Suspected by a model that tested 0.4.0 independently, and reproduced by the model that mended it.

**How it showed.** `spikes()` or `weights()` of a stopped run gave a part without a word. `compare` did not say so on
the command line either.

**Cause.** The program's notes were read only after a failure.

**Fix.** They become warnings, and `compare` makes the note beside a verdict of equality.

**Test.** `tests/python/test_outcomes.py`: `test_readers_say_that_a_run_has_not_finished`.

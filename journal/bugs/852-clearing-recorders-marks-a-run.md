# Bug 852: a loop that clears recorders marks a run as lacking changes

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** A pool's task ended by setting `n_events = 0` on each of 120 recorders. The pool then ended its worker, and `resume` and `branch` refused the run, although it lacked nothing. Release 0.7.1 goes on.

**Cause.** `count_change` counts calls, also those that leave the model as it is.

**Open.** Clear all recorders in one call, end the task with `ResetKernel`, or remove the file that the message names.

**Test.** `test_a_loop_that_clears_recorders_lacks_nothing` in `tests/python/test_nest_parting.py`, an expected failure.

# Bug 852: a loop that clears recorders marks a run as lacking changes

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** A pool's task ended by setting `n_events = 0` on each of 120 recorders. The pool then ended its worker, and `resume` and `branch` refused the run, although it lacked nothing. Release 0.7.1 goes on.

**Cause.** `count_change` counts calls, also those that leave the model as it is.

**Fix.** A call counts only if [its footprint](../parting-edit.md#what-counts-as-a-change) has changed. That also covers parameters that are set to what they are, the kernel's attributes, and defaults.

**Test.** `test_a_long_loop_that_leaves_the_model_alone_lacks_nothing` and `test_a_small_change_after_a_loop_that_clears_recorders_is_kept` in `tests/python/test_nest_parting.py`.

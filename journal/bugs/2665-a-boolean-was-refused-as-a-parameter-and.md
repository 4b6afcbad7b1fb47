# Bug 2665: a boolean was refused as a parameter and as state

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `glif_cond` did not take `adapting_threshold = true`. A script read a boolean variable as 1.0, which `set` refused.

**Cause.** A boolean with a condition counted as any number, and the state was read as floats.

**Fix.** Every boolean takes true, false, 0 and 1. Scripts read booleans and integers as such.

**Test.** `test_a_boolean_with_a_condition_takes_true_and_false`, `test_booleans_and_integers_are_read_as_such_and_can_be_set_again`.

# Bug 626: bounded learned weights stopped a run far below the stated limit

**Found** in 0.7.1 by a model that had not written the code, in its test of the engine.

**How it showed.** 2,000 weights grew from 1 towards a `Wmax` of 100,000. The run stopped at an input of 84 times `Wmax`.

**Cause.** The sums had room for 16 times the initial weight.

**Fix.** They have room for `Wmax`, and for what a branch has inherited or multiplied. [The range of the sums](../range-of-the-sums.md) has the design and its limit.

**Test.** `tests/cli/models/test_input_limits.py`: `the_sums_have_room_for_weights_that_learn_up_to_their_bound`.

**Without a bound.** The range of `stdp_pl_synapse_hom` cannot be known beforehand, so a run whose sums overflow goes back to its last checkpoint with the widest ones.
The tests are `the_sums_have_room_for_weights_that_learn_without_a_bound`, and `a_script_goes_on_when_weights_without_a_bound_outgrow_their_sums` in `tests/python/test_weight_ranges.py`.

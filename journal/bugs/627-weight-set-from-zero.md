# Bug 627: a learning weight that began at 0 got no room when it was set

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** A script set a weight from 0 to 1e7, and the run stopped with too much input.

**Cause.** Room was made by a gain, and a gain times 0 is 0.

**Fix.** The program takes the room from the weights that are set. [The range of the sums](../range-of-the-sums.md) has the design.

**Test.** `tests/python/test_weight_ranges.py`: `weights_of_any_origin_are_summed_and_a_gain_halves_them`.

# Bug 171: after a change of any gain, jumps were no longer summed exactly

**Found by** a model that tested the core of 0.4.0.

**How it showed.** 50 inputs of 0.3 mV, of which 9 were in flight at the branch's step, made 14.999999999999998, and the neuron missed its spike.

**Cause.** The origin's input and the branch's lie on different grids. Each was rounded to a double before they were added.

**Fix.** Both sides also give what their rounding left out, and the sum is rounded once. The inherited total and its rest fit the two numbers that a checkpoint
already holds. Only tiles with inherited input compute rests, and only steps that have some use them, so no other bit changes.

**Cost.** A stored branch of 0.4.0 with a changed gain and such weights is refused by name, and can still be read.

**Test.** `test_jumps_in_flight_and_new_ones_are_summed_exactly_after_a_change_of_gain`.

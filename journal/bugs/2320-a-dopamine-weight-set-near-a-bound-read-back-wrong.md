# Bug 2320: a dopamine weight that was set near a bound read back wrong

**Found** beside NEST 3.11 by a model that tested the mend of [2161](2161-a-set-dopamine-weight-shifts-its-types-others.md). No release has it.

**How it showed.** A weight that was set to 0 read back as 0.0031, and one that was set to 0.0078 was off by 0.0087. The error stayed. In random trials it hit 19 of 432 weights that were set to `Wmax`.

**Cause.** A set weight is stored as of the spikes that have passed, and was spared from clipping only if that value lay beyond a bound. A target's spike or a reward can turn its drift within the held slice. It then starts within the bounds, crosses one and comes back, and was clipped on the way.

**Fix.** Such a weight is stored as its mirror image at the bound, with its last bit set. So every weight that needs sparing lies beyond a bound, also between two events.
The table keeps the bounds of those steps, or a branch with narrower ones would take ordinary weights for mirror images. A change that moves the end of the spared steps leads all synapses anew, which is one more pass.

**What failed.** To spare all weights of the type needs no mark, and every set weight read back. But others, with a held spike and a turn at a bound, shifted by up to 0.05 of a range of 2, which is 2161 again.
A mark in the exponent would have spoilt the vitals and the normalization, which read stored weights.

**Tests.** `tests/data/pynest/dopamine_last_slice.py` with NEST 3.11's weights, and those of `test_unrelated_changes.py` with `near_a_bound` or `narrower_bounds` in their names.

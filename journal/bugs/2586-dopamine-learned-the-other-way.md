# Bug 2586: near a balance, dopamine depressed where NEST potentiates

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** With sources at 40 Hz and an `A_minus` of 1.02 `A_plus`, NEST's mean weight changed by +6.6e-5, and ours by −1.6e-4.

**Cause.** NEST pairs a target's spike twice if it arrives after a source's spike in the same slice. Scripts got the published rule.

**Fix.** A script's type has `visits`, and a delivery [adds those pairings](../dopamine.md#nests-visits-by-the-event). Model files keep their bits. Earlier runs of such scripts must be accepted before they go on. What is left is [2800](2800-a-reward-within-a-sources-slice.md).

**Test.** `tests/data/pynest/dopamine_visits.py` has NEST 3.11's weights. `replay_test.cpp` and `random_models_test.cpp` have a type with visits. `test_earlier_scripts.py`.

# Bug 659: a pairing more than 28 `tau_plus` apart changes no weight

**Found** in 0.7.1 by a model that had not written the code, in its test of the clients.

**How it showed.** Under additive learning from 0, a target fired 600 ms after its source. The weight stayed 0, and is 9.4e-15 in NEST.

**Cause.** A source's trace counts as 0 once it has fallen to 7e-13 of itself. That bounds how long targets must remember their spikes.

**Open**, and not tried. Without the cut, one silent source would make all its targets keep every spike, in memory and in each checkpoint. The manual now states the cut.

**Test.** `tests/cli/test_extreme_neurons.py`: `a_very_late_pairing_potentiates`, an expected failure.

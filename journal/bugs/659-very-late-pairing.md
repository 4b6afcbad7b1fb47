# Bug 659: a pairing more than 28 `tau_plus` apart changes no weight

**Found** in 0.7.1 by a model that had not written the code, in its test of the clients.

**How it showed.** Under additive learning from 0, a target fired 600 ms after its source. The weight stayed 0, and is 9.4e-15 in NEST.

**Cause.** A source's trace counts as 0 once it has fallen to 7e-13 of itself. That bounds how long targets must remember their spikes.

**Open, after an attempt.** The cut was moved to 708 `tau_plus`, where a double ends. Two of the shipped learning models, scaled down to 2,250 and 3,000 neurons, then ran for 3 s.
Their spikes and their memory stayed the same, but both got other weights, since some source is always silent for 560 ms. So the fix would change the bits of nearly every learning model, and every stored learning run would have to be refused or keep a quirk.
That is worse than an error below 7e-13 of one step, so it was undone. No narrower fix is known: any pairing that is added changes the last digits of ordinary weights too, and a weight can reach 0 in any model that learns additively.

**Test.** `tests/cli/test_extreme_neurons.py`: `a_very_late_pairing_potentiates`, an expected failure.

# Bug 150: with a very small gain, one spike onto a parrot ended a branch

**Found by** a model that tested the core of 0.4.0.

**How it showed.** "would fire more than 16777216 times in one step", for a single spike, while the origin's spikes were in flight.

**Cause.** `InheritedInput` held a parrot's count to the limit of the sums of weights, which had fallen below 1.

**Fix.** Counts are exempt there, as in the neurons' update and in the reference. It costs nothing.

**Test.** `test_parrots_relay_spikes_however_small_a_gain_makes_the_other_weights`.

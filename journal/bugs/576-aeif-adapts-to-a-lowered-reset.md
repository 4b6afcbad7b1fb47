# Bug 576: a refractory `aeif` neuron with a high `V_reset` adapted to the wrong potential

**Found** in 0.7.1 by a model that had not written the code, in its test of models.

**How it showed.** With `V_reset` 21 `Delta_T` above `V_th`, w was 81.76 pA in place of 81.93. Without a refractory time, such a neuron fired twice a step, although its equation fires without end.

**Cause.** The solver caps the potential where the exponential current is beyond return, and w saw that cap in place of `V_reset`.

**Fix.** w has a cap of its own, which is at least `V_reset`. That costs one minimum in each span. A neuron that is reset beyond return and has no refractory time stops the run. Old runs keep the quirk `lowered_reset`.

**Test.** `tests/cli/models/test_extreme_neurons.py`: the first two tests.

# Bug 1830: a second frozen neuron went on firing

**Found by.** The model that wrote `frozen`, with 40 seeded scripts that mixed it with rewiring, beside NEST. No release had it.

**How it showed.** Five scripts had more spikes than in NEST. Each froze some neurons of a population, and others after a further `Simulate`.

**Cause.** The last model's `silent` was a view of the population's values, which `set` changes in place. So the next edit saw no difference.

**Fix.** `Neurons.are_frozen` gives a copy.

**Test.** `tests/data/pynest/pairing_and_frozen.py`, and the seeded scripts of `tests/python/test_nest_live.py`.

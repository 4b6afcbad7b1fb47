# Bug 943: the trial of `from_nest` took the user's defaults of `spike_generator`

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of branches and scripts.

**How it showed.** A network with a parrot and a learning delay above `min_delay` was refused after `SetDefaults` had given generators `spike_weights`: "a copy of NEST could not check them".

**Cause.** The trial that mended bug 697 makes parrots fire with a generator. It set one spike time, and left the default lists of weights and multiplicities, which had another length.

**Fix.** The trial sets both lists, and turns `precise_times` off. Empty lists passed with the stand-in, but NEST does not take one as multiplicities.

**Test.** `test_the_trial_does_not_take_the_defaults_of_generators` in `tests/python/test_from_nest_delays.py`. Without NEST, only its multiplicities show the bug.

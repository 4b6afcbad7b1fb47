# Bug 72: draws after `rng_seed = X` depended on an earlier seed

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The second wiring and the Poisson trains differed with the seed of the first `Connect`.

**Cause.** A run had one seed, and a later one only picked streams under it, by the count of all earlier sections.

**Fix.** Projections and stimuli take `draws`, with a seed of their own. `Seeding` counts streams from 0 at each setting
of the seed, and only for what is random. Draws go by a neuron's place among the targets, so the same seed before two
like `Connect`s gives twins, as in NEST. Models without the key keep their bits.

**Test.** `tests/data/pynest/seeds.py`, beside what NEST prints for it. `tests/cli/models/test_draws.py` tests the key.

# Bug 74: a later `rng_seed` drew a generator's weights anew

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** Above 20,000 targets, weights that a script held fixed varied with the trial's seed.

**Cause.** They were drawn by the stimulus's stream, which came from the seed at `Simulate`.

**Fix.** They get `draws` of their own at `Connect` (bug 25). So such a generator can now also be changed, and its
weights read, both of which were refused.

**Test.** `tests/data/pynest/seeds.py`, beside what NEST prints for it.

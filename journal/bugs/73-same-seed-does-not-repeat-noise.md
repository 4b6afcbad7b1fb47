# Bug 73: the same `rng_seed` again did not repeat the noise

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** Frozen noise gave independent trains in each trial.

**Cause.** A stimulus drew by the absolute step, and each new section got another stream.

**Fix.** Each setting of the seed begins the random generators' sections anew. Their `draws` count steps from the first
in which they send, and their streams go by that order, since NEST draws only while a generator sends. One random block
serves four steps of Poisson counts, so a start that is no multiple of four takes two blocks: those draws cost twice the
time.

**Test.** `tests/data/pynest/seeds.py`, beside what NEST prints for it. `tests/cli/models/test_draws.py` has all four offsets,
against the reference.

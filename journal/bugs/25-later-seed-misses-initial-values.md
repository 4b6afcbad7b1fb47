# Bug 25: a later `rng_seed` did not reach random initial values

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** With one wiring and a seed for each trial, all trials had the same potentials.

**Cause.** The program drew them by the model's seed, which was that of the first `Connect`.

**Fix.** A distribution can name its own `draws`, and a script's value gets them when it is set: the present seed, and
the number of such values since. Drawing them in NumPy instead would have ended the rules for large populations. A
script that reads such values now gets them from the program, so reading no longer changes them; that costs one short
run for each `Create` and key.

**Test.** `tests/data/pynest/seeds.py`, beside what NEST prints for it.

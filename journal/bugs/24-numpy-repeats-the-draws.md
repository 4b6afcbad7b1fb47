# Bug 24: NumPy with the script's seed repeated the draws of `nest.random`

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `I_e` from `nest.random.normal` and `V_th` from `default_rng(seed)` had a correlation of 1.

**Cause.** The package's own generator was `default_rng(rng_seed)`.

**Fix.** Its seed sequence has a spawn key that no script uses by chance. All draws of scripts change.

**Test.** `tests/data/pynest/seeds.py`, beside what NEST prints for it.

# Bug 424: a `poisson_generator` could not be switched off between two `Run`s

**Found by.** A model that tested the fix of bug 417. No release had it.

**How it showed.** A script that set `rate` to 0 and back between `Run`s ended with 2. NEST and 0.5.0 print the same spikes for it.

**Cause.** Every new `rate` counted as unheeded. NEST draws with the rate of `Prepare`, but first looks whether the present one is 0.

**Fix.** Each changed generator is judged by itself, and one with a `rate` of 0 passes, whatever its window: it sends nothing in either program.

**Test.** `tests/data/pynest/rates_switched_between_runs.py`, beside what NEST prints for it.

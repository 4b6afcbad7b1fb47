# Bug 84: weights that grew again from 0 were read as 0

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** Learned weights were set to 0, and then `mu`; NEST had 1.57 later.

**Cause.** What was read was multiplied by a gain of 0.

**Fix.** Setting learned weights is a `rescale` (bug 26), and reading gives the run's own numbers. The other order of
the two calls is no longer refused.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it.

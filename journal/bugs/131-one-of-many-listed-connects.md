# Bug 131: with more than 32 listed `Connect`s, one could not be scaled

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The next `Simulate` was refused.

**Cause.** They shared one edge file, and so one gain.

**Fix.** Each is a projection of its own. With a file for each, 5,000
of them took 3.6 s in place of 0.4, which is bug 270. Splitting the file only at need would take a new run from step 0, whose sums need
not round as before, so its past might not be the one that the script has seen.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it.

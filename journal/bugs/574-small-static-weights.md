# Bug 574: small static weights lost digits

**Found** in 0.7.1 by a model that had not written the code, in its test of models.

**How it showed.** Of 200,000 weights that were uniform from 0 to 1,000, ten arrived off by up to 1.4e-6 of their size. A computed weight of 1.6e-30 arrived 8,300 times too large. `weights` listed them unrounded.

**Cause.** The quantum of the sums served 99.9% of the draws, and the rest were rounded to it.

**Fix.** The quantum now follows from the smallest value that the distribution or expression can give. The first plane stays, and rare weights use further ones, as learned weights do. [The range of the sums](../range-of-the-sums.md) has the cost. Old runs keep the quirk `rounded_weights`.

**Test.** `tests/cli/models/test_input_limits.py`: `the_smallest_static_weights_arrive_as_they_are_listed`.

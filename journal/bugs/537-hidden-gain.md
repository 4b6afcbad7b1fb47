# Bug 537: setting one learned weight added a hidden gain, which a branch divided by

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** A script set one of six weights from 2 to 80. A branch with `gain=0.5` had weights of 0.025 and 1, in place of 1 and 40.

**Cause.** Python widened the sums by raising the projection's `gain`, which in a running script multiplies no learned weight. The log kept it as a real gain.

**Fix.** The program makes room by itself, and Python sets no gain. [The range of the sums](../range-of-the-sums.md) has the design. Where a log of 0.7.1 has such a gain, a branch's model leaves it out, and uses it only to read the keys of the pending sums.

**Test.** `tests/python/test_weight_ranges.py`: both tests.

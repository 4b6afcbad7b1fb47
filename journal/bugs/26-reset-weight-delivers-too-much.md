# Bug 26: setting a learned weight back made its deliveries huge

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** From the fifth trial on, a synapse of 0.07 pA fired its target.

**Cause.** Each reset multiplied the projection's `gain` by 1,500. The grid of input follows the first weight times the
gain, and rounds no delivery to zero.

**Fix.** A finer grid alone would not do, since the gain overflows after ten such trials. A projection's `rescale`
multiplies the learned weights once, at the branch that it names. The gain now only says how large the weights are
beside the first ones.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it. `tests/cli/branches/test_rescale.py` tests the
key.

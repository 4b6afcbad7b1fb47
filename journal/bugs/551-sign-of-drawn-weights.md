# Bug 551: a random weight passes the check of the sign of `Wmax`

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** Weights of −10 from an expression, under a `Wmax` of 100, became excitatory.

**Cause.** Only the middle of the weight's range was checked.

**Fix.** Both ends are checked, as for delays. So `normal(10, 2)` now needs a bound, although only 3 of its values in 10 million are negative: a large model has hundreds of those. Checking each drawn weight would refuse only at the build, and `plan` could not tell. A script gets what NEST does, which accepts such weights. Stored runs keep the old meaning as a [quirk](../quirks.md).

**Test.** `Quirks.WithoutThemAWeightOfTheOtherSignThanWmaxIsRefused`.

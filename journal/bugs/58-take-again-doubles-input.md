# Bug 58: `take` doubled the input after an exception

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** A host whose `update` threw, and that took the step again, got 200 for a weight of 100.

**Cause.** Adding up changes the cells in place, and they were cleared only after `update` had returned.

**Fix.** Such an exception voids the sums: using them is a `UsageError` until `restart_after()`. The host's neurons are
half updated then, so it has to go back anyway. A refused addition, which the header already said to void the sums, does
so too.

**Test.** `InputSums.AreVoidAfterAnExceptionUntilTheyRestart`.

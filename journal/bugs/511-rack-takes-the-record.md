# Bug 511: after the list has grown, a lost rack takes the record

**Found** by a model that had not written the code, testing histories of a cluster.

**How it showed.** A run moved from 4 machines to 8. Its record stayed on machines 0 and 2, and the loss of the first three took the whole run.

**Cause.** The second keeper stayed while it was a quarter of the list from the first. The manual promised half.

**Fix.** The keepers follow [the one rule for copies](../where-copies-lie.md#one-rule-for-all-files). So about every second eviction sends the whole record to a new keeper. The former one may stay as the third.

**Tests.** `SavedSteps.OutlastEachRackOnceTheListHasChanged`.

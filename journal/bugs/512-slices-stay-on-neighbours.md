# Bug 512: copies of learned weights stay on neighbours

**Found** by a model that had not written the code, testing saving and resuming.

**How it showed.** A run with `32checkpoints` moved from 2 machines to 6. After 125 s, the loss of the first two took it back to step 0.

**Cause.** A recovery copied only the slices that lacked a second file. The others moved when they were next stored, which can take any time.

**Fix.** A recovery moves them before the run goes on, by [the one rule for copies](../where-copies-lie.md#one-rule-for-all-files). That takes as long as sending them.

**Tests.** `SavedSteps.OutlastEachRackOnceTheListHasChanged` and `SitePairs`. The fault simulation now also loses racks after a change of the list.

# Bug 514: a lost slice is not restored by the run's end

**Found** by a model that had not written the code, testing saving and resuming.

**How it showed.** One file of slices was removed in a run, which finished with status 0 and without it. One lost disk then took the run from step 120,000 to 0.

**Cause.** The end of a run checked the record, but none of the stored state.

**Fix.** The list that tells which checkpoints and links to keep now also tells which to read at the end. If one lacks a copy, the epoch ends, and the recovery mends it. The end of a run reads its whole chain once. A stop on request does not, since it may have little time; the next `resume` does.

**Tests.** `SavedSteps.OutlastADiskAfterAnyFileWasHarmedInTheRun`, and its sibling for one disk, take their files from a listing.

# Bug 401: an earlier call's steps stood in for a checkpoint's tails

**Found by.** A model that tested the fix of bug 371.

**How it showed.** A call finished without checkpoints. A longer one computed those steps otherwise, and was killed just after a save. Its repeat ended with 0, and a record that did not fit the state.
The simulator computes the same steps each time, so it was not affected.

**Cause.** A recovery collected the tails only if the record ended at the checkpoint.

**Fix.** It collects them wherever no segment of the checkpoint's epoch or a later one has their steps.

**Test.** `UnsavedSegment.OfALongerCallDoesNotStandInForStepsThatOnlyTheCheckpointHolds`.

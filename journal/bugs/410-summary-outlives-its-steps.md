# Bug 410: a summary outlived the steps that a later call recorded anew

**Found by.** A model that tested the fix of bug 371.

**How it showed.** A host finished without checkpoints, and then with them and other input. A third call without them returned the first one's count and digest. The simulator was not affected.

**Cause.** A checkpoint of the last step outranked the summary only for a host that needs its final state.

**Fix.** It always does, since no call simulates steps that are saved.

**Test.** `UnsavedSegment.LeavesNoSummaryThatOutranksALaterCheckpoint`.

# Bug 2762: new copies of kept steps filled the disks, and the run could not save again

**Found** by a model that tested the fix of [bug 2553](2553-two-mended-losses-cost-a-kept-step.md), which caused it. No release had it.

**How it showed.** After an eviction on disks that were 74% full, the run exited with status 3 at its next save.

**Cause.** Each copy only had to leave as much room as it took, step after step.

**Fix.** It must also leave the room that the rest of the run needs: see [bug 2763](2763-copies-of-kept-steps-take-the-room-of-the-rest.md). Otherwise the step is named as lacking copies.

A first fix left only three times the run's largest state, which was too little. With it, the simulation's seed 1050000167 failed on a broken inode. The likely cause is that it let an error of measuring the folder pass, which today's rule catches.

**Test.** `KeptSteps.LeaveTheRoomForTheNextSaves`.

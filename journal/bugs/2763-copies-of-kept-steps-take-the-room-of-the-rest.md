# Bug 2763: copies of kept steps took the room that the rest of the run needed

**Found** by a model that tested the fix of [bug 2553](2553-two-mended-losses-cost-a-kept-step.md), which caused it. No release had it.

**How it showed.** A run exited with status 3 after one of three disks, each 40% full, was replaced. So did a run of 0.10.0 that was resumed under its planned budget, without any fault.

**Cause.** The first fix of [bug 2762](2762-copies-of-kept-steps-fill-the-disk.md) reserved three times the largest state, but nothing for the steps that were yet to be kept. On one disk, a newly kept step got its copy without any check. And steps that shared slices by hard links each got their own files on a new disk.

**Fix.** All copies of kept steps ask `SpareRoom`. It holds back two more saves, the steps that are yet to be kept, and the rest of the record, by what the run has stored so far. A new copy is shared with the previous kept step, if that holds the same file.

A run whose forecast is more than twice its free room cannot reach its last step anyway. To reserve all for it would leave every open-ended run without copies, so half of the free room is held back for it.

A forecast can be too low, for instance if the firing rises or a later `resume` lengthens the run. The run then stops as on any full disk. The other option was to remove copies once a save finds no room. It was not tried: on several disks it needs a survey in the middle of a failed save.

**Test.** `KeptSteps.LeaveTheRoomForTheStepsThatAreYetToBeKept`, `AreKeptWithoutACopyThatWouldTakeTheRunsRoom` and `ShareTheirFilesOnANewDiskToo`.

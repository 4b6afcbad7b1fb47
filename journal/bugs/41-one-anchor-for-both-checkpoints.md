# Bug 41: on one disk, a damaged anchor lost both kept checkpoints

**Found by.** It stood in the manual as a limit, and a model that tested saves and disks of 0.4.0 repeated it.

**How it showed.** One flipped bit in an anchor made the run recompute from step 0.

**Cause.** Both kept brief checkpoints build on one anchor, which had no copy on a single disk.

**Fix.** On one disk, each process copies its part of a whole checkpoint to `copyN.state` before the first brief one on
it counts as saved. It checks the part first. Copying every whole checkpoint at once would have doubled the cost of runs
that never save briefly. A recovery mends either file from the other, and adds the copies to an anchor of an earlier
release. It costs the room of one more whole checkpoint, and that brief save takes as long as the copying.

**Test.** `Retention.OnOneDiskNoDamagedPartCostsBothCheckpoints` and
`OnOneDiskOneFileOfAnAnchorAfterTheOtherMayBeDamaged` in `tests/checkpoint/retention_test.cpp`.

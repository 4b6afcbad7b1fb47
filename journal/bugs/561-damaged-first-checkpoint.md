# Bug 561: one damaged file ends a young branch

**Found** by a model that had not written the code, testing the limits that the manual stated.

**How it showed.** A branch on one disk lost its origin, as the manual allows, and was killed before its first own save. One flipped bit then ended it for good.

**Cause.** On one disk, only anchors and slices got a copy. But a branch cannot compute its first checkpoint again either.

**Fix.** Each recovery on one disk sees to a second file of each of its parts, before the branch simulates. That costs the room of one checkpoint. Without that room, the branch stops as on any full disk.

**Tests.** `Branch.OutlastsOneDamagedFileAfterAnotherOfItsFirstCheckpointOnOneDisk`.

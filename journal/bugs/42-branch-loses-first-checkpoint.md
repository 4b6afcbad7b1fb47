# Bug 42: a moved branch lost its first checkpoint

**Found by.** A model that tested the operator's tools of 0.4.0 independently.

**How it showed.** A branch was moved to one machine, and the leavers' subfolders removed. After a later damage it could
never go on.

**Cause.** A recovery stored anew only the checkpoint that it loaded. The branch's first stayed partly in the
subfolders, and after a lost disk with one copy.

**Fix.** Every recovery of a branch checks its first checkpoint, and stores it anew unless the run's own folders have
every part, on two disks if there are two. Another layout alone is no reason. It costs the reading of that checkpoint at
each start.

**Test.** `Retention.ABranchsFirstCheckpointOutlastsSubfoldersAndLostDisks` in `tests/checkpoint/retention_test.cpp`.

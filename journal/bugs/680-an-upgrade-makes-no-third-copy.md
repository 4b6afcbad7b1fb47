# Bug 680: resuming a run of 0.7.1 made no third copy

**Found** by a model that had not written the code, testing histories of a cluster.

**How it showed.** A finished run of 0.7.1 on six disks was resumed, as the upgrade asks. The loss of two opposite disks then took it back to step 0.

**Cause.** Saves made three files of a part, but the survey was content with two that lie apart. So neither a recovery nor the check at the end missed a third, also if that had been lost.

**Fix.** Both now ask for as many hosts as a save uses: for the checkpoint, its anchor and a branch's first checkpoint. A chain keeps two, as the manual says. Such a recovery writes the checkpoint anew.

**Tests.** `SavedSteps.OutlastTwoOppositeDisksOnceARunWithoutThirdCopiesIsResumed` and `ThirdCopy.IsBackAtTheEndOfARunThatHasLostIt`.

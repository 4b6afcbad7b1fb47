# Bug 266: a recovery needed room for one checkpoint more than stated

**Found by.** A model that tested the operator's tools and the disks of 0.5.0.

**How it showed.** On disks of the stated size, every `resume` ran out of room: of a branch that had lost a disk, and of a run that was killed while it
loaded a checkpoint that it had just stored in another layout.

**Cause.** A checkpoint that is stored anew stands beside its source until the clean-up. A branch stored its first one anew before that. And the
clean-up before a recovery left a second complete checkpoint of the chosen step.

**Fix.** A branch's first is stored after the clean-up, and its source goes at once. Before anything is stored anew, the other checkpoints of the chosen step and
of the first go. The one that stays is the latest that is on two disks, if any is, so that an interrupted rewriting never displaces a safe source.

**Test.** `Retention.AMoveThatWasKilledWhileLoadingMayBeTakenBackInTheStatedRoom`, and the two after it.

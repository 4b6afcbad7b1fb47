# Bug 338: a recovery in another layout wrote a third base

**Found by.** A model that tested the fixes of bugs 266 and 267, which left it.

**How it showed.** A run was killed while it had two bases, on a disk with the stated room. Every `resume` with another number of processes then ran out of it.

**Cause.** The chosen base is sorted into the new layout through a file. The other base was removed only after the load.

**Fix.** It goes before, with the checkpoints that are in the way. One that a later, lost checkpoint may need stays, as ever.

**Test.** `Retention.ARecoveryInAnotherLayoutMakesNoThirdBase`.

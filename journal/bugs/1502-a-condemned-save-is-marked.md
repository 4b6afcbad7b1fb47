# Bug 1502: a recovery gives up a save that a woken machine has just marked

**Found** before any release, by a model that had not written the code, and tested the witness.

**How it showed.** Three machines shared the run's folder. One froze just before it marked a complete checkpoint, and was evicted. A rank died in that recovery.
During the next one the machine woke and wrote its mark, so `status` reported step 4,080. The run called that checkpoint lost, and went on from 3,570.

**Cause.** The mend of [1380](1380-sleeper-removes-an-adopted-save.md) left unsaved checkpoints out, and took the mark of the only disk as proof that they would never be reported. Without a witness, nothing keeps a sleeper from marking one.

**Fix.** They are left out only if a witness shows that, or if the marked epoch had one machine. Otherwise such a checkpoint is stored anew, and whole if it builds on an unsaved one.

**Test.** `Retention.AnUnmarkedSaveIsStoredAnewAfterAnUnfinishedRecovery`.

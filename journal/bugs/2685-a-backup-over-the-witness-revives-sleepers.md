# Bug 2685: a backup that is copied over the witness lets replaced machines go on

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Two machines froze, the witness's folder was backed up, and two others went on. The backup was put back without deleting. The old machines woke and reported saves, and a `resume` then went on from their step.

**Cause.** The backup brought the old head back beside the newest. A read takes the newest, but a swap renamed whichever head it was given.

**Fix.** A swap first lists the heads, and fails if one is newer than its own. That adds one listing to each save.

**Test.** `FolderWitness.PassesOverABackupThatWasCopiedIntoIt`.

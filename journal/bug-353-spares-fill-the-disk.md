# Bug 353: the new spares and copies filled the disk of an earlier release's run (partly open)

**Found by.** A model that tested folders and saves. The fixes of 251 and 252 caused it.

**How it showed.** With less room than its edge file, a run of 0.5.0 exited with 3 at every `resume`. A partial spare filled the disk, and 0.5.0 refused the folder too.

**Cause.** A spare was written whatever the room, and its failure ended the run.

**Fix.** A spare that takes more than a hundredth of the free room is written only if it leaves its own size free, and as much again as the run has saved.
One that fails, as under a quota, is removed, and the run goes on. Each `resume` tries again. Until then that file has no spare.

**What remains.** The record's copy is not optional: recovery, merging and the final check all rely on both series, and making it so was not tried.
One machine now refuses an earlier release's folder that lacks the room, before it changes anything, so that release can still go on. That check sees no quota,
does not count the next checkpoint, and is not made by several machines with a shared folder; those runs exit with 3 until they have room.

**Test.** `tests/cli/test_tight_disks.py`, whose last test is expected to fail.

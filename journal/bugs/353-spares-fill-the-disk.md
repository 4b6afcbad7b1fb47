# Bug 353: the new spares and copies filled the disk of an earlier release's run

**Found by.** A model that tested folders and saves. The fixes of 251 and 252 caused it.

**How it showed.** With less room than its edge file, a run of 0.5.0 exited with 3 at every `resume`. A partial spare filled the disk, and 0.5.0 refused the folder too.

**Cause.** A spare was written whatever the room, and its failure ended the run.

**Fix.** A spare that takes more than a hundredth of the free room is written only if it leaves its own size free, and as much again as the run has saved.
One that fails, as under a quota, is removed, and the run goes on. Each `resume` tries again. Until then that file has no spare.

The record's copy is not optional: recovery, merging and the final check rely on both series. So an earlier release's folder without room is refused before anything
changes, and that release can still go on. The first check asked only for the free bytes, left out the next checkpoint, and was made only by a single machine.
Now the room for the copy, a checkpoint and a sixteenth more is allocated, which shows a quota, and is held while the spares are written.
Where all machines see one record, the one that drafts the terms does that, so all refuse together.

**Cost.** Such a run needs the room before 0.5.1 goes on with it. Without `fallocate`, as on NFS 3, only the free bytes count, and a quota still ends it with 3.

**Test.** `tests/cli/disks/test_tight_disks.py`.

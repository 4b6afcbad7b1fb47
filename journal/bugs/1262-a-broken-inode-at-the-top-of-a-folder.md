# Bug 1262: a broken inode at the top of a run's folder stops every resume

**Open.** Found in 0.8.2's tests by a model that had not written the code, beside [1141](1141-a-broken-folder-of-all-slices.md).

**How it shows.** On one of three ext4 disks, the inode of `run.json`, `checkpoints`, `record` or `model` is broken. Each `resume` exits with status 3, "cannot examine" and "Structure needs cleaning", though the other disks have everything. No saved step is lost.

**Cause.** Such an entry can be neither removed, renamed nor replaced, and these four have no second name under which a run could write.

**Why it is open.** No fix was built. Second names would have to reach every reader of a run's folder, released ones included. Or the launcher could set the whole folder aside, but that holds its lock and its votes, and a passing error must not cost those. Neither change is small.

**Way out.** Rename the run's folder on that machine, and resume. With a broken `checkpoints` or `run.json` on one of three ext4 disks, the machine then joined the others at the last saved step, and the digests were right.

**Test.** `DamagedFolder.OfAllCheckpointsOnOneOfThreeDisksStopsNoRun` is an expected failure. It shows only the case of `checkpoints`.

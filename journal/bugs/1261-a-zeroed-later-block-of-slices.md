# Bug 1261: a zeroed later block of the folder `slices` stops every resume

**Open.** Found in 0.8.2's tests by a model that had not written the code, beside [1141](1141-a-broken-folder-of-all-slices.md).

**How it shows.** On one of three ext4 disks, `checkpoints/slices` has grown beyond one block, and a later block is zeroed. Each `resume` exits with status 3, "cannot create" and "Structure needs cleaning". No saved step is lost.

**Cause.** The names in that block look absent, and only making one fails. The look-up with which an epoch finds a broken `slices` passes, so the epoch writes there. `make_folder` then throws a plain `DiskError`, which counts as a failed write.

**Why it is open.** No fix was built. If `make_folder` threw `BrokenFile`, a recovery could pass the disk by. But by reading, any later save whose folder's name falls into that block would stop the run again. A whole fix must store that the folder is broken, so that the next epoch uses `copied-slices`. That is a new file in the format, and there was no time left to test one.

**Way out.** Rename the run's folder on that machine, and resume. On three ext4 disks, the run then went on from its last saved step, to the right digests.

**Test.** `DamagedFolder.OfSlicesThatTakesNoNewNameOnOneOfThreeDisksStopsNoRun` is an expected failure.

# Bug 117: the check of a shared folder's locks passed on the second try

**Found by.** A model that tested the MPI and Slurm jobs of 0.4.0 independently.

**How it showed.** The refused job left `lock-probe`, and the same command then ran without locks between its nodes.

**Cause.** Members that found an old file only watched it, so those that started together saw no change.

**Fix.** A member that watches also writes, and looks for values that are not its own.

**Test.** `LockProbe.MembersThatFindAnOldFileTogetherSeeEachOther`.

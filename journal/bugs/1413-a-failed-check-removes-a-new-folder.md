# Bug 1413: a failed check removed a folder in which another rank was about to write

**Found** by the sweep of failed calls, once. 0.8.2 has the same code.

**How it showed.** A branch met `ESTALE` on `checkpoints`, and stopped with "No such file or directory" for a copy. No step was lost.

**Cause,** by reading. A rank checks its place after it has made a folder, and removed that folder whenever the check threw. Another rank had just seen it, and its error was told first.

**Fix.** A new folder stays if the check has only failed to read.

**Test.** `GuardedDisk.LeavesANewFolderToTheOtherRanksIfItsCheckOnlyFails` in `tests/launch/folder_test.cpp`.

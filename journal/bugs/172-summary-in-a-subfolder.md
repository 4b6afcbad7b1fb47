# Bug 172: a finished run in leavers' subfolders was simulated again

**Found by.** A model that tested the running cluster of 0.4.0 independently.

**How it showed.** A run with `--checkpoint-every never`, whose record lay in subfolders, began again at step 0.

**Cause.** Segments and parts were sought in the subfolders, but the summary was not.

**Fix.** It is sought in the same folders, and counts by its digest. The end of the resume stores it in the run's own
folder.

**Test.** `Subfolders.MayHoldAllOfARunThatFinishedWithoutACheckpoint` in `tests/checkpoint/subfolder_test.cpp`.

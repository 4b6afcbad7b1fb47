# Bug 306: a host's branch that had moved became another branch, or was refused

**Found by.** A model that tested the library of 0.5.0 and its fixes.

**How it showed.** The branch's files were in leavers' subfolders, and its origin had gone on. It began anew at the origin's later step, with status 0. And a plain
run in that layout took an end before its saved step, and recomputed up to it.

**Cause.** The search for the first step, and the check of the end, looked only into the top folder.

**Fix.** Both look into the subfolders that a recovery would use. For the first step the top folder counts first. For the end, a subfolder's files must have the run's digest.

**Test.** `FirstStep.IsKnownFromALeaversFolder` and `OfARunIsNeverBeforeWhatALeaverHasSaved` in `tests/checkpoint/first_step_test.cpp`.

**What that left.** On a machine that keeps no record, a branch from a later step still took over a folder of another model, and removed its
checkpoints, since the recovery looks at none before a branch's first step. A branch now never begins after a step that its folder has saved. The test is
`FirstStep.IsNeverAfterWhatAnotherRunHasSavedInTheFolder`.

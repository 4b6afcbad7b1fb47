# Bug 351: a host's branch removed another run's checkpoints, or lost its first step

**Found by** a model that tested the fixes of bugs 302 and 306.

**How it showed.** 1. One machine of a branch that had begun was given another model's folder, saved up to an earlier step. Its checkpoints were
removed, with status 0. 2. A branch with one checkpoint lost `record/`, and the start that mended it was killed. The next start began at the origin's
later step.

**Cause.** 1. The recovery compares no digest of a checkpoint before a branch's first step. 2. The mending start writes a mark that says that nothing is
saved, so the folder looks like an unsaved start.

**Fix.** 1. Each leader compares those digests before anything is removed. 2. A mark that replaces a lost one counts one recovery, and the
search for the first step takes it for none.

**Tests.** `FirstStep.OfABegunBranchIsNeverAfterWhatAnotherRunHasSavedInAFolder` and `IsKnownAfterACrashInTheStartThatMendsALostRecord` in
`tests/checkpoint/first_step_test.cpp`.

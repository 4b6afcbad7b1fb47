# Bug 302: a host's branch with one checkpoint became another branch when it lost its record

**Found by.** A model that tested the library of 0.5.0 and its fixes.

**How it showed.** The branch had only its first checkpoint, `record/` was lost, and the origin had gone on. It began anew at the origin's later step, with status 0.

**Cause.** Without a mark, a first checkpoint counted only beside a file of a later step.

**Fix.** A run writes a mark before its first checkpoint, so one without any mark is what a loss has left, and counts.

**Test.** `FirstStep.IsKnownFromTheOnlyCheckpointIfTheRecordIsLost` in `tests/checkpoint/first_step_test.cpp`.

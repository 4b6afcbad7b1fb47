# Bug 303: a lost first checkpoint locked a host's branch out of all its saved steps

**Found by.** A model that tested the library of 0.5.0 and its fixes.

**How it showed.** The origin had gone on, and the branch's first checkpoint was lost. Every start was refused as "saved for another model".

**Cause.** Only that checkpoint told at which step the branch had begun.

**Fix.** Every checkpoint has that step in its digest, so it is searched for: one hash for each step, and just one if the host names the right step.
If all checkpoints are lost, a segment of the record tells it in the same way.

**Test.** `FirstStep.IsKnownFromLaterCheckpointsIfItsOwnIsLost` and `IsKnownFromTheRecordIfAllCheckpointsAreLost` in `tests/checkpoint/first_step_test.cpp`.

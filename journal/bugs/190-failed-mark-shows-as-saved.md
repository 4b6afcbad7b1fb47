# Bug 190: a checkpoint whose mark could not be written showed as saved

**Found by.** It was a lead from a model's reading of 0.4.0, and repeated with an `fsync` that was made to fail.

**How it showed.** The run exited with 3 because the mark of step 900 could not be synced, and then it and `status`
named step 900 as saved.

**Cause.** A mark was written in place, and counts by its name if its content is not intact.

**Fix.** It is written like every other file, and gets its name once it is synced. That costs one rename a save. If only
the folder's sync fails, or only another machine's mark, the step still shows; all its parts are durable by then, and a
resume loads it.

**Test.** `Faults.ACheckpointWhoseMarkFailsDoesNotShowAsSaved` in `tests/checkpoint/fault_test.cpp`.

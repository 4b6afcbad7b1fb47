# Bug 1408: a crash between a swap and its marks stopped an application for good

**Found** before the witness's release, by a model that had not written it.

**How it showed.** The application called `run()` for one step after another, and caught `StepPassed`. After the crash, its call for the marked step got an `InputError` about lost steps.

**Cause.** Only the marks could cause `StepPassed`, and the search leaves out checkpoints beyond the call's last step.

**Fix.** The witness's step causes it too, and does so without a watch.

**Test.** `Witnessed.ACallIsPassedByASaveThatNoMarkTells` in `tests/checkpoint/witness_test.cpp`.

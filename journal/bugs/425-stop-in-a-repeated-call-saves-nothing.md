# Bug 425: a stop in a repeated call saved nothing

**Found by** a model that compared the manual's pages. The fix of [bug 352](352-repeated-call-replaces-a-finished-record.md) caused it, and no release has it.

**How it showed.** A host had finished with `When::never`, and was started again, which simulates the steps once more for its state. A stop then returned without a checkpoint, against "a requested stop
always saves". So a repetition that is longer than a job's time limit never ended.

**Cause.** The repetition stored nothing at all, so as not to touch the finished record.

**Fix.** A stop saves a whole checkpoint, with a mark that still holds the whole record, and the summary stays. A later call builds on that state and on the record up to it, so the two must fit: the first machine
reads the repeated steps from the record, and their spikes and samples are compared by digest. If they differ, the call throws the `InputError` that its end would.

**Cost.** A checksum of each repeated spike and sample, and at a stop one reading of those steps.

**Test.** `FinalState.IsSavedAtAStop*` and `FinalState.WithOtherSamplesIsNotSavedAtAStop` in `tests/checkpoint/final_state_test.cpp`.

# Bug 588: an `advance()` that assigned to `record` lost spikes in silence

**Found by.** A model that had not written the code, following earlier testers' leads.

**How it showed.** With `record = fired;` in place of appending, a run finished with 20 of its 1,000 spikes: one interval for each save.

**Cause.** `run()` handed the application the vector of all spikes that it had not yet passed on.

**Fix.** `advance()` gets an empty vector, as `take_samples()` does, and `run()` appends it. That costs one more copy of each recorded spike. A check that the vector has not shrunk would miss an assignment of as many spikes or more.

**Test.** `ForgetfulHost.LosesNoSpikesByAssigningThemToTheRecord`.

# Bug 885: a host that ended early could have its finished record replaced

**Found** in 0.8.0 by a model that had not written the code, and tested the library and jobs.

**How it showed.** A host with `When::never` ended by `Simulation::last_step()`. Started again with other noise, it replaced the record without a word. Stopped half-way, it left a mixture of both.

**Cause.** A summary was looked for only at `RunOptions::last_step`, so the run counted as one to extend. That is bug 352 by another way.

**Fix.** A summary stores the step that `run()` was called for, in the field that had repeated its name. Another call for that step repeats the run against the stored record.
Taking the run for finished at once was rejected, since the host may end later this time. Such a host goes back once and records anew, so it simulates those steps twice. An early end of 0.8.0 lacks the fact, and is still recorded anew.

**Test.** `FinalState.OfAnEarlyEndThatComesOutOtherwiseIsRefusedAndTheRecordStays` and `FinalState.AnEarlyEndDoesNotBindALaterCall`.
With the fix taken out again, the first was seen to fail.

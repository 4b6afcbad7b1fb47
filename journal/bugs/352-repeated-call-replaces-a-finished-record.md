# Bug 352: a repeated call replaced a finished record

**Found by** a model that tested the fix of bug 309, which caused it. No release has it.

**How it showed.** A host with `When::never`, whose spikes differ from start to start, finished and was started again. Its record was replaced, with
status 0. After a stop it held the beginning of one simulation and the end of the other.

**Cause.** To give the host its state, the call simulated the steps again as an ordinary epoch, whose segments replace earlier ones.

**Fix.** The call first ends the run from its summary, as in 0.5.0. Then `IntervalLoop::repeat` simulates the steps and stores nothing. If the digest of
their spikes is not the summary's, the state does not belong to the record, and the call throws an `InputError`. So such a host must clear
`needs_final_state` to get the result once more. Samples are not compared, since the summary has no digest of them.

**Test.** `FinalState.ThatComesOutOtherwiseIsRefusedAndTheRecordStays` in `tests/checkpoint/final_state_test.cpp`.

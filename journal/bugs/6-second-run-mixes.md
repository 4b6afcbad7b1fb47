# Bug 6: a second `run()` mixed with the first

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** A host that called `run()` again on one communicator got wrong records with status 0, had finished
ones overwritten, or hung.

**Cause.** The first process to leave the last barrier joined for its next call, which ends the epoch. One that was
still in the barrier took that for a replaced process, and joined the new epoch with the old call's folder and model.

**Fix.** `Call` (`src/checkpoint/call.cpp`) brackets a call. It ends with a second barrier whose `EpochEnded` is
ignored: whoever leaves it knows that all have passed the first, so the host may even `join()` at once. On a live epoch
it begins with a collective, so that the host's own last one is not cut short. After each join the processes compare
their options ([bug 57](57-options-not-compared.md)). A plain barrier at the start would not do: a restarted process
whose host joins first would pair it with the survivors' first collective. So both stages use one collective that names
its stage, and the survivors join again. A process that is restarted during a later call begins at the first; all then
end with a `Fault`. It costs four small collectives a call.

**Test.** `Calls.AnySequenceOfRunsJoinsAndCollectivesGivesTheRightRecords`,
`Calls.TheNextOneWaitsForAProcessThatIsStillInTheLastEpoch` and `Replacement.*` in `tests/checkpoint/calls_test.cpp`.

# Bug 244: after a host's collective between `join()` and `run()`, one restarted process ended all with a false error

**Found by** a model that tested the fixes of bugs 6 and 7. Release 0.4.0 had it too.

**How it showed.** All ended with status 1 and a false cause, such as lists of different lengths, or waited out the progress timeout. Nothing is lost.

**Cause.** The new process's own collective pairs with the one with which the others begin their recovery, and collectives do not say of which kind they are.

**Fix.** The last collective of a join says whether any process has come from `run()`. A process whose own `join()` has met such a one may still call
`run()`, and all recover. If it first waits for the others, it ends all at once with the `Fault` that says to start them anew. They cannot recover,
since the others have left that collective long ago, and nobody has kept their values. It costs one byte in a message.

**Test.** `Replacement.ThatWaitsForTheOthersBeforeRunEndsAllWithAFault`.

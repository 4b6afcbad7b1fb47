# Bug 2667: in a shared folder, the losing half of a cut hides the live run from `status`

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** One half simulated and saved, but `status` said `waiting`, with the other half's process ids and without `evicted`.

**Cause.** The half that the witness refuses goes back to a generation of all machines, which has a higher number. `status` took the highest number, although no rank had joined that generation.

**Fix.** `status` finds the newest generation that ranks have joined, and drops the files that the machines which it lacks have written in that or a later one.

**Test.** `Status.TheHalfThatHasLostDoesNotHideTheOneThatRuns`.

# Bug 391: at a resume, an evicted machine's later epoch put the majority in doubt

**Found** by a model that tested the fix of bug 361.

**How it showed.** An evicted host ran alone for a moment. At the next resume, two of the three others took their own disks for old ones, and exited with 3.

**Cause.** The fix of bug 361 asked whether the sender must leave, which at a start it need not.

**Fix.** An epoch counts if its machine was in the last generation that ran, or knows a later one. Any other has it from another list.

**Test.** `Agreement.AnEvictedMachinesLaterEpochCostsNoVoteAtAStart`.

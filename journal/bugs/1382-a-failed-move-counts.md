# Bug 1382: a failed move passes for the record in the next epoch

**Found** before any release, by the fault simulation's histories, which a model wrote that had not written the rules.

**How it showed.** Empty disks were started with the address from which the witness had moved, and began to move it back. The live run saved meanwhile, so that failed. Their next epoch then began at step 0, beside the run.

**Cause.** With no file to name a witness, the search began with the last key that the call had used. That was the key of its own unfinished move.

**Fix.** It begins with the run's first key.

**Test.** The plot `lose_a_move_back` in `simulation.HistoriesLoseNoReportedStep`. With `planted/failed-move-counts.patch`, which takes the fix back, it fails.

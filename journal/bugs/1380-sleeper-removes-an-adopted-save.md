# Bug 1380: a woken recovery removes a save that its successor has reported

**Found** by the fault simulation's histories, which a model wrote that had not written the rules.

**How it showed.** Three jobs followed each other on one mounted disk. The first slept in a save, and the second slept just before it removed that unfinished checkpoint. The first woke and finished it.
The third found it whole, went on from it and reported its step. Then the second woke and removed it, and no disk had the step.

**Cause.** A recovery looks for a later epoch before it removes anything, but can sleep after that look. And a whole checkpoint was taken in place, even if it had never been saved.

**Fix.** After a recovery that has not finished, the next one leaves out the unsaved checkpoints of earlier epochs, and removes them. Where a sleeper may yet mark them, it stores them anew ([1502](1502-a-condemned-save-is-marked.md)).

**Test.** The plot `finish_an_interrupted_save` in `simulation.HistoriesLoseNoReportedStep`. With `planted/condemned-save-is-taken.patch`, which takes the fix back, it fails.

# Bug 870: a row of unknown units was skipped again

**Found** in 0.8.0 by a model that had not written the code, and tested models and scripts.

**How it showed.** `# - - [pS] -` and `# - - [-] [seconds]` below the header were skipped, and the numbers counted as nS and ms. `# - - (float) (ms)` was refused.

**Cause.** The fix of 854 took a comment for a row of units only if it knew one of them. No list of units is whole.

**Fix.** The list is now of what is harmless: the names of number types. Any other word in brackets below the weight or the delay is refused by name, unless it is the right unit.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.

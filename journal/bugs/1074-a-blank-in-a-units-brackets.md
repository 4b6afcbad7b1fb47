# Bug 1074: a blank within a unit's brackets hid a row of units

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1012.

**How it showed.** `# - - [nS] [0.1 ms]` was skipped. `[float 0.1 ms]` passed with commas too, and `# id,id,weight,delay` was refused.

**Cause.** The row was split at each blank, and then had another width. All digits after a type were taken for its bits.

**Fix.** A bracket is one cell. Only 8, 16, 32, 64 and 128 are bits. A number type below the ids marks a row of units too, and a column's own name is harmless.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.

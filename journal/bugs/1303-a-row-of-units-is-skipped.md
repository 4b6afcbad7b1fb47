# Bug 1303: a row of units was skipped

**Found** in 0.8.2 by a model that had not written the code, in its check of the promises.

**How it showed.** `#   [nA] [s]`, aligned below its columns, was skipped, and 0.5 nA became 0.5 pA.

**Cause.** A comment counted as units only if it had a cell for each title.

**Fix.** [One rule](../unused-input.md): each word of a comment between the header and its first row must be known to be harmless.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`, and `JudgedEdges` for stored runs.

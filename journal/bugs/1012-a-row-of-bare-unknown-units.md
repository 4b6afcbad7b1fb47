# Bug 1012: a row of units was skipped if one was an unknown bare word

**Found** in 0.8.1 by a model that had not written the code, in its test of the fix of bug 870.

**How it showed.** `# -,-,pS,ms` and `# -,-,[float32 pS],[float64 s]` below the header were skipped, and the numbers counted as nS and ms.

**Cause.** A comment counted as a row of units only by its cells below the weight and the delay, and a bare word there may be prose. A number type hid whatever followed it.

**Fix.** The cells below the ids decide too: if both are blank or `id`, the comment is no prose, and each word must be the right unit or a number type. What follows a type is checked as a unit.
A comment with other words below the ids and unknown bare words below the numbers is still taken for prose. A run stores only the rows, so an earlier one shows nothing of this.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.

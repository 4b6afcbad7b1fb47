# Bug 446: an indented comment was read as a row

**Found by.** A model that tested the fix of [bug 434](434-empty-cell-beside-a-tab.md), which caused it. No release had it.

**How it showed.** In a file with tabs, a row with an empty first cell that was commented out behind that tab still built its synapse.

**Cause.** The new judgement of such lines forgot the manual's rule that a space after the `#` makes a comment.

**Fix.** Both judgements ask one function for that rule.

**Test.** `EdgeMeaningTest.ASpaceAfterTheMarkMakesACommentAlsoBehindATab`, which failed before.

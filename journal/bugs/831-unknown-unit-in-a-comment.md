# Bug 831: one unknown unit hid an edge file's row of units

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** `# - - [pS] [ms]` was read as nS.

**Cause.** The fix of [bug 801](801-units-in-a-comment.md) took a comment for a row of units only if it knew both.

**Fix.** A cell in brackets is a unit too, known or not. A bare unknown word cannot be told from prose.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.
With the fix taken out again, the test was seen to fail.

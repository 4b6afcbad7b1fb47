# Bug 464: a row whose first filled cell was only `%` or `###` was dropped

**Found by.** A model that tested the fix of bug 446.

**How it showed.** With tabs, the synapse was missing, and the status 0.

**Cause.** The separating tab passed for the space after a comment's mark.

**Fix.** Such a line counts as a row if it has the header's width and numbers. A row that is commented out with a mark and a tab is a field wider, and stays a comment unless [its last cell is empty](474-tab-comment-with-empty-last-cell.md).

**Test.** `EdgeMeaningTest.ACellOfMarksAloneBeforeATabMakesNoComment`.

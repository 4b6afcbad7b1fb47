# Bug 1151: a row of units with blanks in its brackets was skipped below named ids

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1112.

**How it showed.** `# pre post [nS] [0.1 ms]` was skipped, and the numbers counted as nS and ms.

**Cause.** To spare prose, brackets were closed up only if the cells below the ids were blank or types.

**Fix.** They are also closed up if the comment has no round bracket. With round ones and named ids, such a row is still taken for prose.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.

# Bug 1210: a remark below an edge file's header was refused as a row of units

**Found** in the tests of 0.8.2 by a model that had not written the code. The fixes of bugs 1151 and 1152 caused it, and no release has it.

**How it showed.** `# single long range projection` and `# see Potjans [Table 5] [page 12]` were refused for their units. 0.8.1 skipped both.

**Cause.** `single`, `half`, `short` and `in` had become types, so they passed for the types of ids. And two brackets with blanks had become the cells below weight and delay.

**Fix.** Between blanks, those words stand for the ids' types only if both ids have the same. The remark with brackets is still refused, since it has the form of `# pre post [float32 pS] [in seconds]`, and no list of units is complete. The message now says to move a remark above the header, and the changelog has that step. So the finder's script still counts two of its four files as refused.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.

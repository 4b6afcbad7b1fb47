# Bug 1210: a remark below an edge file's header is refused as a row of units

**Found** in the tests of 0.8.2 by a model that had not written the code. The fixes of bugs 1151 and 1152 caused it.

**How it showed.** `# single long range projection` and `# see Potjans [Table 5] [page 12]` were refused for their units, with no word on what to do about a remark. 0.8.1 skipped both.

**Cause.** They have the forms of `# int short pS s` and `# pre post [float32 pS] [in seconds]`, and no list of units is complete. So the input is ambiguous.

**Fix.** The refusal says to move a remark above the header, and the changelog has that step. Taking two unlike everyday words for prose was tried, and undone since it caused bug [1244](1244-unlike-types-hid-a-row-of-units.md). The finder's script demands that the files run as they are, so it still fails.

**Test.** `EdgeGrammar.SaysWhereToPutARemarkThatLooksLikeARowOfUnits`.

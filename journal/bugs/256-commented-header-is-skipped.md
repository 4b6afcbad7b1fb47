# Bug 256: a joined edge file's header was skipped if it was padded or had another separator

**Found by.** A model that tested the fix of bug 206 left it as a lead, and it repeated.

**How it showed.** Below a header with commas, `# target,source,weight,delay,` and `# source target weight(nA) delay` passed for
comments, so the rows after them were read in the first header's order and unit. A unit in one East Asian sign, as in `weight (㎁)`,
was ignored in any header.

**Cause.** A comment counted as a header only with the first header's number of fields, empty ones too, and its unit only with the same
separator. The letters of a title were all that was compared, and that sign has none.

**Fix.** Empty titles at the end do not count, every separator is tried, and such signs are refused by name. A stored run keeps its reading.

**Test.** `EdgeMeaningTest.ACommentedHeaderCountsWithAnySeparatorOrPadding` and `AUnitInOneSignOrWideLettersIsRefused`, which also hold
each file to the rows that 0.5.0 read.

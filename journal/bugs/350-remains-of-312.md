# Bug 350: the fix of bug 312 let two misread edge files through again

**Found by** a model that tested that fix. Release 0.5.0 misread both too.

**How it showed.** R's row name `1.1` ended the doubt about row names, and all columns shifted. A commented header with tabs and `delay s`, in a file with commas, was skipped.

**Cause.** Both exceptions were wider than the files that needed them.

**Fix.** A fraction ends the doubt only under `weight` or `delay`. A comment is let pass only if it repeats the header's titles in order, as single words.
A third reported case, another run's record under an empty mark, had been ended meanwhile: a reader now compares such a record with the checkpoints.

**Test.** `EdgeMeaningTest.TheNameOfARowThatRCopiedIsAName` and `ACommentedHeaderWithAnotherSeparatorKeepsItsUnitsAndOrder`, which also hold the files to the rows that 0.5.0 read.

# Bug 462: ditto marks still joined rows in a file that is separated by spaces

**Found by.** A model that tested the fix of bug 441.

**How it showed.** Three rows gave one synapse, with status 0.

**Cause.** Without its quote, such a cell vanished, so the line was too short to count as a row.

**Fix.** The line is also tried with a letter for each quote.

**Test.** `EdgeMeaningTest.DittoMarksJoinNoRowsBetweenSpaces`.

# Bug 470: a row that began with `#1f77b4` was dropped if its note had several lines

**Found by.** A model that tested the fix of bug 441.

**How it showed.** Two of 165 drawn files lacked a synapse, with status 0.

**Cause.** A line with an open quote could not be split, and so passed for a comment.

**Fix.** It is judged with the quote closed, and refused like such a row of one line.

**Test.** `EdgeMeaningTest.ANoteOfTwoLinesHidesNoRowThatBeginsLikeAComment`.

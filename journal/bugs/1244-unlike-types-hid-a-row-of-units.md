# Bug 1244: unlike types of the ids hid a row of units

**Found** in the tests of 0.8.2 by a model that had not written the code. The first fix of bug 1210 caused it.

**How it showed.** `# int short pS s` was skipped, so seconds were read as ms.

**Cause.** That fix took `short` beside another word for the start of a remark.

**Fix.** It was undone.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.

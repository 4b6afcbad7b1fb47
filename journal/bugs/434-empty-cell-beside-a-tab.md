# Bug 434: a row with `#NV` or a colour was dropped if its first or last cell was empty

**Found by.** A model that tested the engine, the files and the operator's tools of 0.5.1 before its release.

**How it showed.** A spreadsheet's export with tabs gave a network with fewer synapses, and status 0. With commas, the same rows were read or refused.

**Cause.** Tabs were trimmed as blanks before the line was judged to be a comment, also where they separate its cells.

**Fix.** The judgement sees the line's last cells. A line with an empty first cell, the header's width and a number is a row, whatever its second cell begins with. Indented comments stay comments.
Stored runs read their files as their release did.

**Test.** `EdgeMeaningTest.AnEmptyCellBesideATabMakesNoComment`, with four failures before.

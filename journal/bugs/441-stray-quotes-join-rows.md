# Bug 441: two stray quotes in a further column joined rows

**Found by.** It was a lead of a model that tested the files of 0.5.1 before its release.

**How it showed.** With a ditto mark in the notes of two rows, an edge file gave one synapse for both and all between, with status 0.

**Cause.** A quoted field may span lines, and these bytes are such a field too.

**Fix.** A file is refused if the line that opens the quote and a later one inside it are both whole rows without their quotes. Notes of several lines are still read. Stored runs read their files as their release did.

**Test.** `EdgeMeaningTest.StrayQuotesJoinNoRows`, with two failures before.

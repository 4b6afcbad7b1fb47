# Bug 801: units in a comment below the header were ignored

**Found** by a model that had not written the code, in its test of the clients.

**How it showed.** A file with `# - - [nA] [s]` below its header loaded, and its numbers counted as pA and ms.

**Cause.** Only titles were searched for units.

**Fix.** A comment between a header and its first row gives the titles their units, if it has a cell for each title and only a unit or a placeholder below the weight and the delay.
Both cells must fit, or `# weights are in pA` would give the delay a unit. Sentences are still not read.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.

# Bug 805: a former keeper held on to a segment that could not be read

**Found** by a model that had not written the code, in one of 24,000 seeds of the fault simulation. No release had it.

**How it showed.** After a recovery, a reader of the folder of a machine that no longer kept the record still failed with "a broken inode". Nothing was lost.

**Cause.** A failed read no longer counts as damage, so the segment kept its name. A keeper gets a copy that outranks such a segment. Any other disk gets none, and its mark still listed the segment.

**Fix.** A disk that keeps no record sets such a segment aside, as it does a damaged one. The next recovery that can read the segment puts it back. The seed had shifted and was not run again, so the test builds the state by hand.

**Test.** `FormerKeeper.SetsAsideASegmentThatCannotBeReadUntilItCanAgain`.

# Bug 332: a replaced machine that woke made a majority with a restarted one

**Found** by a model that tested the fix of bug 151.

**How it showed.** B froze and was replaced. Across a cut, A and the successor evicted C, while B and a restarted C evicted A.

**Cause.** Only a starting member doubted itself on hearing of a later epoch.

**Fix.** Any member does, unless its ranks have joined that epoch, and the doubt stays until they have. Comparing with the epoch on its disk instead would cost
a vote whenever a machine dies in the last moment of a recovery.

**Test.** `Agreement.ASleeperThatHasMissedAnEpochMakesNoBareMajority`.

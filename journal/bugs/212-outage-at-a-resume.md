# Bug 212: the end of an outage evicted machines that were starting

**Found** by a model that tested the fixes of the cluster.

**How it showed.** Five machines were resumed while the network was down. The two whose links came back last were evicted at once.

**Cause.** The fix of bug 107 counted the time in a majority only once a member had terms. Before that, a lone leader seemed to have led one all along.

**Fix.** Without terms, the majority is counted in the newest generation that the folders of those present know to have run.

**Test.** `Agreement.TheEndOfAnOutageAtTheStartEvictsNobody`.

# Bug 457: two cuts with a step between them counted as one silence

**Found by** a model that ran further seeds of the fault simulation (86393). It was not tried on the real programs.

**How it showed.** A link came back for a few milliseconds, in which the run did a step, and was cut again. The run ended with "no answer for 10 s" 6.7 s into the second cut.

**Cause.** Only a probe's round trip ended a peer's silence, and the link did not last for one.

**Fix.** The timeout counts from the last new done step at the earliest, since that step took every rank.

**Cost.** A rank that learns of that step late gives up that much later. A link that returns for neither a step nor a round trip still counts as not having returned.

**Test.** `LargeRuns.OutlastTwoCutsWithOneStepBetweenThem`.

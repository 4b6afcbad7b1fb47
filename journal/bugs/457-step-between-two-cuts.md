# Bug 457: two cuts with a step between them counted as one silence

**Mended in 0.7.0:** a done step, or the end of a wait on the main channel, begins the timeout anew for every peer but those that only a background channel waits for.
Seed 290545 of commit 7e8e5dc2 needed the second case: its link came back for 11 ms within a recovery. In seed 270072, a probe had left 0.1 ms before its peer died, so a silence now counts from one tick after the probe.

**Found by** a model that ran further seeds of the fault simulation (86393). It was not tried on the real programs.

**How it showed.** A link came back for a few milliseconds, in which the run did a step, and was cut again. The run ended with "no answer for 10 s" 6.7 s into the second cut.

**Cause.** Only a probe's round trip ended a peer's silence, and the link did not last for one.

**What failed.** Counting the timeout from the last done step mended it, but a step takes every rank and not every link. That caused [bug 467](467-cut-link-of-the-copies.md), which is far worse, so it was undone.
A step may excuse only the peers that the main channel has waited for.

**Test.** `LargeRuns.OutlastTwoCutsWithOneStepBetweenThem`.

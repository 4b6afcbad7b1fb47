# Bug 2961: a core is left for short bursts of load

**Open.** **Found** by a model that restored a test of 0.11.0 for [the one judge](../one-judge.md), and had written neither.

**How it shows.** On one made-up machine, another program takes one of 16 cores for 3 s in every 30. The run stops for 2 s and leaves that core, which makes it about 1.5% slower than staying. In another history, a stop came 26 s after a burst had ended. No result changes.
0.11.0 made no stop even for 3 s in every 6. To leave is right there, though, since it gains 13%.

**Cause,** by reading. A rank tells the judge what leaving would save in a crowded period, but not what it would lose in a calm one. A long stretch has a burst in each of its parts, so the saving seems to last.
The judge also does not ask whether a rank still wants other cores when it stops.

**Fix.** None was tried. The calm periods must count against leaving, and a negative saving already means that a core is to come back.

**Test.** `RankWorkers.MakeNoStopForACoreThatIsBusyATenthOfTheTime` is a strict expected failure. `LeaveACoreThatIsBusyHalfOfTheTime` has the old test's load.

# Bug 2701: a run does not start on narrow links

**Found** in 0.10.0 by the model that mended [bug 2633](2633-a-storm-of-calls.md), which looked for the same mistake at the start.

**How it showed.** 32 machines on links of 160 packets a second had not started after 70 s, and had opened 112,000 connections. With that bug's fix they opened 1,200, and still did not start.

**Cause.** The leader needs a message from every machine within one second. It and they called each other as fast as answers came, which kept its link full, so some were always missing.

**Fix.** Calls at a start yield to slow answers as those in a wait do. A member with slow answers misses a machine only after 5 s, and the first machine then tells the others whom it awaits every 2 s. The 32 machines simulated after 26 s.

**Test.** `Agreement.ALeaderWithSlowAnswersIsCalledLessAndStillSettlesAStart`.

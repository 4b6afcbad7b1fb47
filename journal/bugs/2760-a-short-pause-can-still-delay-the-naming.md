# Bug 2760: a short pause of all can still put the naming off beyond 2 s

**Found** when one more message at the start of a run changed the simulated network's delays, and the test of [bug 601](601-short-pause-delays-the-naming.md) failed.

**How it showed.** One of eight machines is paused, and 0.6 to 1 s later all others stand still for about 0.7 s. In 2 of 40 seeds of the simulated network, they name the missing one after 2.06 s. The other seeds take 1.5 to 1.8 s. Promise 4 says 2 s. Nothing is lost.

**Cause.** The fix of bug 601 applied only to an alarm that a pause interrupts. In those seeds the pause came just before the alarm, although probes were already unanswered. So a whole alarm began after it.

**Fix.** A pause of a process that waits and has an unanswered probe counts as an interrupted alarm.

**Test.** `LargeRuns.NameThePausedRankInTimeAfterAShortPauseOfAllWhateverTheNetworksDelays`, with 300 seeds.

# Bug 601: a short pause puts the naming off beyond 2 s

**Found** by a model that had not written the code, and tested the faults behind the known bugs on 0.7.1.

**How it showed.** One of eight machines was paused. 0.9 s later, the waiting processes stood still for 0.7 s. They named the missing one after 2.5 s instead of 1.4 s.

**Cause.** After a pause of its own of over 0.4 s, all signs of life that a rank holds are old, so it begins its alarm of 0.8 s anew. It can take over the alarm of a peer that has watched meanwhile, but here none has.

**Fix.** A rank that has probed the missing one itself needs no signs to get round. After its own pause it names that peer once it has probed in vain for 0.5 s of waking time, and its statuses now carry the name.
A receiver believes it only from a fresh round trip, and only while its own sign of that rank is old too, so no name keeps itself alive. This costs one byte in each status.

With the earlier 0.8 s of probing, the simulated naming still took 1.96 and 2.01 s. Letting the alarm go on across the pause was rejected by calculation: it would come the whole pause late.
Ranks that nobody probes, because they lie behind the missing one, are still named 0.8 s after the pause has ended. They must first have had their knock.

**Test.** `LargeRuns.NameThePausedRankInTimeAfterAShortPauseOfAll`, in simulated time. It replaces a test with real processes and the same times, which left a busy machine 0.25 s.

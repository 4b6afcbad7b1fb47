# Bug 2704: a slow network names healthy ranks in place of a dead one

**Found** by a model that tested the [new watch](../watching-many-machines.md) and had not written it. 0.10.0 did so only for about 1 s, at a round trip of 300 ms.

**How it showed.** Of 16 machines with a round trip of 200 ms, one died. From 3.4 s to about 10 s, `status` and the log named a healthy rank.

**Cause.** After 3 s in which nobody is silent or slow, a rank assumes a deadlock, and names the peers that it waits for. The time after which a rank counts as silent grows with the pauses between probes, and those 3 s did not.

**Fix.** During an alarm, both grow alike. The dead rank is still named only after about 10 s on that network, which is a cost of the pauses.
The launchers had begun their watch with the first name, so this alone put an eviction off by 7 s. They now begin after 3 s of an unusual wait too.

**Test.** `LargeRuns.NameNoHealthyRankOnASlowNetwork`.

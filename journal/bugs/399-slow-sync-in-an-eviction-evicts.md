# Bug 399: a machine whose disk is only slow is evicted along with a dead one

**Found** by a model that tested the fix of bug 363. Earlier releases have it in an eviction; at a start it came with the fix of bug 385.

**How it showed.** Of five hosts with `--evict-after 3`, one was killed and another had syncs of 3 s. Both were evicted, and since they were neighbours, all exited with 3. Likewise at a start,
for a slow machine that lacked the last save. Nothing saved is lost.

**Cause.** `Agreement::enter()` stores the history on the thread that answers calls, so the machine is silent for two syncs.

**Fix.** Another thread stores the history. If that takes longer than a tick, a `StandIn` answers the calls as a machine that still reads its model does. Such an answer says nothing
of any generation, makes the machine neither present nor silent, and already has a limit. The messages that come meanwhile are taken in at the next turn, as before.

**What was weighed.** Answering with the old state says that the ranks work, so a disk that hangs there would never be evicted.

**What it costs.** A disk that hangs in just that sync is evicted later: by half of what `--timeout` exceeds `--evict-after` by.

**Tests.** The last three of `tests/cli/disks/test_slow_disks.py`.

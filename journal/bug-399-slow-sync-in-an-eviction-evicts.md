# Bug 399: a machine whose disk is only slow is evicted along with a dead one

**Found** by a model that tested the fix of bug 363. Earlier releases have it in an eviction; at a start it came with the fix of bug 385. **Open.**

**How it showed.** Of five hosts with `--evict-after 3`, one was killed and another had syncs of 3 s. Both were evicted, and since they were neighbours, all exited with 3. Likewise at a start,
for a slow machine that lacked the last save. Nothing saved is lost.

**Cause.** `Agreement::enter()` stores the history on the thread that answers calls, so the machine is silent for two syncs.

**What a fix needs.** None was tried. Nobody may hear of the new generation before it is stored, so the machine must answer with its old state meanwhile. But that state says that its ranks
work, so a disk that hangs there would never be evicted. The answers must end in time for the least patient machine, as in bug 381.

**Test.** `a_slow_sync_in_an_eviction_evicts_no_second_machine` in `tests/cli/test_slow_disks.py`, expected to fail.

# Bug 363: a machine whose disk is only slow is evicted when another is resumed

**Found** by a model that tested the fix of bug 335. Earlier releases have it too.

**How it shows.** With `--evict-after 3` and syncs of 6 s on host 1, host 0 is killed and resumed. Host 1 is evicted. Nothing saved is lost.

**Cause.** Before each message to a newcomer, the agreement process looks for its folder's newest epoch. That syncs `checkpoints/` and `record/` on the thread
that answers calls.

**Fix.** The newcomer needs an epoch above the numbers of the launchers that have joined. The ranks' notes in shared memory have it, so no disk is asked.

**Test.** `tests/cli/machines/test_slow_greeting.py`.

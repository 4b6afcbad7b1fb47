# Bug 243: ranks that were starved by turns got their machine evicted

**Found** by a model that tested the fixes of the cluster.

**How it showed.** Two ranks of a machine stood still for 5 s at a time, by turns. It was evicted with `--evict-after 7`.

**Cause.** A machine counted as silent while any of its ranks was, so the silences of different ranks added up.

**Fix.** The count begins anew once every rank has given a sign since it began. A rank that hangs just after another was missed is evicted
later than before, by less than `--evict-after` and 2 s.

A SIGTERM added up their silences too; see bug 147.

**Test.** `tests/cli/evictions/test_majorities.py`: `ranks_that_are_paused_by_turns_keep_their_machine`.

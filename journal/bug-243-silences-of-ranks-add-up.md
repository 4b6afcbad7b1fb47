# Bug 243: ranks that were starved by turns got their machine evicted

**Found** by a model that tested the fixes of the cluster.

**How it showed.** Two ranks of a machine stood still for 5 s at a time, by turns. It was evicted with `--evict-after 7`.

**Cause.** A machine counted as silent while any of its ranks was, so the silences of different ranks added up.

**Fix.** The count begins anew once every rank has given a sign since it began. A rank that hangs just after another was missed is evicted
later than before, by less than `--evict-after` and 2 s.

**What remains**, as part of bug 147. Under a SIGTERM, two ranks that stood still for 5.5 s at a time and ran for 0.5 s made the stop give up without
saving in one of four tries. Counting its 8 s for each rank was tried and dropped: in that try a rank stayed named although it had run, so no test
told the change from chance.

**Test.** `tests/cli/test_majorities.py`: `ranks_that_are_paused_by_turns_keep_their_machine`.

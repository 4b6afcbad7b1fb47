# Bug 1185: a rank's signs of life hid that it was starved

**Found** by CI, where `a_stop_waits_for_a_rank_that_gets_no_core[on_one_machine]` failed once.

**How it showed.** A SIGTERM gave up after 10 s without a last save, although the missing rank only lacked a core. That rank still wrote its status.

**Cause.** A rank counts as starved if its signs of life have ceased and one of its threads could run. Another thread gives those signs than the one that answers the peers. If only the first had a core, the rank was silent but not starved. Why it had one in that run is not known; sparing it on purpose gives the same end.

**Fix.** The signs cease once the answering thread has not run for a second. `Liveness::unserved` tells that. Such a rank now also counts as silent for evictions, as one does whose threads all lack a core. The hot path is unchanged.

**Test.** `so_it_does_if_only_the_signs_of_life_have_a_core` in `tests/cli/machines/test_starved_ranks.py` failed six times of six before. The test that found the bug is unchanged.

# Bug 2671: Ctrl-C in an eviction of half of the machines stops only one machine

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** Two of four machines died, and one of the others got SIGTERM while they rebuilt. Only that one exited. When the dead ones came back, the run evicted it and went on.

**Cause.** If the ranks of an exact half fail before they simulate, their launchers wait for the other half again. A peer's "stopped on request while building" passed for such a failure. On a narrow link, that word did not even arrive: it queued behind copies, and its sender exited.

**Fix.** A launcher whose ranks were stopped on request exits, whichever machine was asked. And while ranks build, the launchers pass a stop on themselves, as they do in a wait.

**Test.** `test_a_stop_while_half_of_the_machines_rebuild_stops_them_all` in `tests/cli/evictions/test_second_faults.py`, and `Agreement.AStopReachesAllWhileTheirRanksBuild`.

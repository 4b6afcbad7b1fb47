# Bug 2650: a crash in the last save made a finished trial failed

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** `report.json` said "finished", `status` said "failed", and the later job was refused at the next `ResetKernel`.

**Cause.** The restarted rank had nothing to simulate, so it never lengthened its duration to the log's. Its report had that of the first `Simulate`, and counted as an earlier run's.

**Fix.** Loading a checkpoint lengthens the duration to that step.

**Test.** `tests/python/test_nest_trials.py`: `a_rank_that_is_killed_after_the_last_save_leaves_a_finished_trial`.

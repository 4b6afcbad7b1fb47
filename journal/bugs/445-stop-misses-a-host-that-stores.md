# Bug 445: a stop in an eviction missed a host that was slow to store the generation

**Found by.** A model that tested clusters with slow disks. Release 0.5.0 has it too.

**How it showed.** One host of five was dead, another had slow syncs, and a third got SIGTERM in the eviction. The slow one outlasted the others by `--timeout`, and blamed them. Nothing was lost.

**Cause.** Messages that come during a store are kept for the agreement's next turn. After storing a new generation the agreement process ends, so there was none, and the senders had left before its successor called.

**Fix.** Before it ends, the process takes the stops from those messages, by the usual rule, and passes them to its launcher. It reads nothing else of them and sends nothing, so no vote changes.

**Test.** `a_stop_in_an_eviction_reaches_a_machine_that_is_still_storing_it` in `tests/cli/disks/test_slow_disks.py`.

# Bug 595: a machine whose disk stalls is evicted along with a dead one

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1.

**How it showed.** Of five machines, one died, and the disk of another was frozen for 15 s. Both were evicted. They held both copies of a state, so the run stopped.

**Cause.** No agreement process runs between two generations, while the launcher waits for its old ranks and for its disk. A new rank then writes its status file before it listens or gives a sign of life, so it passes for paused.

**Fix.** Between two generations a `StandIn` process answers for the launcher, as the `Doorman` does at a start. It opens the port only after 0.3 s, so a usual eviction has no further connections.
A new rank listens and gives signs of life before it opens its status file, so a stall there is a slow rank's, and the log names the file.

Keeping the old agreement process alive was rejected: it could vote while the launcher prepares another generation, and miss an epoch that the old ranks had joined last.
The stand-in has no vote, and its machine counts as one without processes, which is evicted after `--timeout`. It costs one fork for each eviction.

**Test.** `a_machine_whose_old_rank_is_slow_to_end_in_an_eviction_stays` and `a_machine_whose_disk_stalls_during_an_eviction_stays` in `tests/cli/evictions/test_second_faults.py`.

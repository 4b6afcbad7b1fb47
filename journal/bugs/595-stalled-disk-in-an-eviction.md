# Bug 595: a machine whose disk stalls is evicted along with a dead one

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1. **It is open.**

**How it showed.** Of five machines, one died, and the disk of another was frozen for 15 s. Both were evicted. They held both copies of a state, so the run stopped.

**Cause.** No agreement process runs between two generations, while the launcher waits for its old ranks and for its disk. A new rank then writes its status file before it listens or gives a sign of life, so it passes for paused.

**Test.** `a_machine_whose_disk_stalls_during_an_eviction_stays` in `tests/cli/test_second_faults.py`.

# Bug 213: a terminal that took no output halted a recovery

**Found** by a model that tested the fixes of the cluster.

**How it showed.** After Ctrl-S on one machine and a rank's restart on another, no step was done any more, and SIGTERM waited for the "slow" rank.

**Cause.** The simulating thread wrote "going on from step", the notices and "moving neurons" with blocking writes.

**Fix.** They go through an `Outbox`, which keeps them while the console takes no output. The monitor's thread says them later, or the rank does as it
ends. A rank that is killed before then takes them with it.

**Test.** `tests/cli/evictions/test_majorities.py`: `a_recovery_goes_on_while_the_terminal_takes_no_output`.

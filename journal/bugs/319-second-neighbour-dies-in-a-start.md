# Bug 319: a script ended with status 2 if the second neighbour died while a run started

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the fix of bug 272.

**How it showed.** One of five hosts had been evicted, and its neighbour died while a reading's run built the network. The
branch found no intact state of one rank, and all scripts exited.

**Cause.** The runner asked whether its origin was lost only before a run. A retry after an eviction kept that origin, and
the program's refusal of a lost one was not retried at all.

**Fix.** One rule for all that the hosts do together, a `Simulate` or a reading: it is begun anew, from the runs that are
left, until the hosts that are left have its result and the latest run (`Runner.despite_lost_hosts`). A resume that cannot
start is now part of that too. A run is discarded only once its replacement is there. The refusal is known by its words, since a
branch that is refused leaves no folder, and since a host with any other refusal must leave at once to be evicted.

**Test.** `tests/python/test_nest_lost_starts.py`:
`test_a_reading_is_begun_anew_if_its_origins_last_copy_goes_while_its_run_starts`.

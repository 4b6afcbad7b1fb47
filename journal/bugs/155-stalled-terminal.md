# Bug 155: a terminal that took no output held the monitor up

**Found** by a model that tested the running cluster of 0.4.0.

**How it showed.** After Ctrl-S the simulation went on, but `status` said `waiting`, SIGTERM did nothing, and the machine was evicted.

**Cause.** The threads that give signs of life and read signals also printed, with blocking writes.

**Fix.** They skip a line while the console takes no output (`mention`). The last lines still wait for it, and notices are kept (bug 213).

**Test.** `tests/cli/evictions/test_majorities.py`: `a_terminal_that_takes_no_output_holds_nothing_up`.

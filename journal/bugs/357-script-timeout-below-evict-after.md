# Bug 357: a long `--evict-after` ended a script whose host 0 died as a run started

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested scripts on several hosts, after the fix of [bug 236](236-host-dies-while-it-waits.md).

**How it showed.** With `--evict-after` above three times `--timeout`, the others exited with 3 in place of going on.

**Cause.** The scripts took `--timeout` as given, where the program raises it above `--evict-after`.

**Fix.** They ask the program for its timeout, and take that for all their waits.

**Test.** `tests/python/test_nest_regrouping.py`: `test_a_dead_first_host_is_evicted_beside_a_short_timeout`.

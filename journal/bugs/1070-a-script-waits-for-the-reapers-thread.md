# Bug 1070: as process 1, a script that waited for all threads hung

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1011, which caused it. No release has it.

**How it showed.** A loop that joins each of `threading.enumerate()` never ended.

**Cause.** The thread that reaps orphans was listed there.

**Fix.** It is started through `_thread`, and so is not listed.

**Test.** `a_pools_trials_pile_up_no_zombies_under_a_containers_first_process` in `tests/python/test_nest_orphans.py`.

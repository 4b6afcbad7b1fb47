# Bug 1011: a pool's trials left zombies in a container

**Found** in 0.8.1 by a model that had not written the code, in its test of the fix of [bug 872](872-each-trial-leaves-zombies.md).

**How it showed.** As process 1, a script had about 190 zombies after 50 trials in a pool.

**Cause.** Each worker noted its helpers' groups. But the orphans fall to process 1, which knew none of them, and started no helper.

**Fix.** No groups are noted any more. A process's own children share its session or lead one, so any other zombie among its children is an orphan, and is reaped. As process 1, a thread does that once a second.
The cost: a script that adopts other orphans on purpose can no longer count on getting their exit status.

**Test.** `a_pools_trials_pile_up_no_zombies_under_a_containers_first_process` in `tests/python/test_nest_orphans.py`.

# Bug 872: each trial of a sweep left zombies in a container

**Found** in 0.8.0 by a model that had not written the code, in its test of models and scripts.

**How it showed.** As process 1, a script had about 185 zombies after 50 trials of `ResetKernel` and `Simulate`.

**Cause.** Each kernel orphans its helpers on purpose, since a script may wait for all its children. Process 1 gets them back, as in bug 799.

**Fix.** `nest/orphans.py` notes their process groups. Each start of a helper reaps what has ended in those groups, and so none of the script's own children. The last trial's helpers may stay zombies until the next start. [Bug 1011](1011-a-pools-trials-leave-zombies.md) has replaced this fix.

**Test.** `tests/python/test_nest_orphans.py`.

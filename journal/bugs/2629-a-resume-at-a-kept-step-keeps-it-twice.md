# Bug 2629: a resume at a kept step keeps it twice

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Jobs ended at kept steps, and each next one had another number of processes. The fourth ran out of `plan`'s budget.

**Cause.** Each epoch kept the checkpoint that it started from if the step was due. After a change of layout that is a new checkpoint, which joined the old one.

**Fix.** A recovery keeps its start only if the folder holds no whole checkpoint of that step. Of several, it keeps the newest and removes the others.

**Test.** `AreKeptOnceThoughARecoveryStoresThemAnew` in `tests/checkpoint/kept_steps_test.cpp`.

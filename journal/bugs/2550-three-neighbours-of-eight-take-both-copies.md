# Bug 2550: three neighbours of eight take both copies of slices

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A run with slices lost the disks 3 to 5 of 8, and with them all saved steps. Release 0.8.2 outlasts that.

**Cause.** To make evictions cheaper, the copies of slices were scattered up to two places around the opposite machine. That shrank the rows of neighbours that may be lost, and the tests were changed to fit.

**Fix.** Slices follow the one rule of all other files again: no row of half the list holds every copy. They are scattered only where that rule leaves a choice, among the disks of the opposite rack or host. A `resume` moves the slices of 0.10.0. [The journal](../every-copy-after-a-recovery.md) has the cost.

**Test.** `StepsOfEightMachines.OutlastEachRackBeforeAndAfterAnEviction`, `ring_test.cpp` and the simulation lose whole halves again.

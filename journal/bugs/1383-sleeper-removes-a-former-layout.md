# Bug 1383: a woken recovery removes the layout that its successor has gone back to

**Found** by reading the mend of [1380](1380-sleeper-removes-an-adopted-save.md), by a model that had not written it. The fault simulation then showed it.

**How it showed.** A job stored a step anew on more disks, and slept before it removed the old files. Its successor had only the first disks, took the old files in place and reported the step. The sleeper woke and removed them.

**Cause.** A checkpoint counted as safe although a later one of its step had been named.

**Fix.** Such a checkpoint is stored anew under the successor's epoch, and whole, before it is reported. At first the unusable one was kept meanwhile, but that took the room of a fourth checkpoint.

**Test.** The plot `remove_a_former_layout` in `simulation.HistoriesLoseNoReportedStep`. With `planted/superseded-layout-stays.patch`, which takes the fix back, it fails.

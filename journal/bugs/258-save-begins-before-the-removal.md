# Bug 258: the next save began before the oldest checkpoint was removed

**Found by.** The seeded test of quotas, which a model wrote for 0.5.0.

**How it showed.** On a disk with room for three checkpoints, a run that saved so often that it waited for each save ran out of room in the fourth.

**Cause.** The simulation waited only until the save before was marked. The removal came after that, and each process did its own.

**Fix.** It waits until all processes have removed what that save outdates. That takes one more barrier for each save, beside the simulation.

**Test.** `Retention.NoSaveBeginsBeforeAllHaveRemovedWhatTheLastOneOutdates`, with slow removals.

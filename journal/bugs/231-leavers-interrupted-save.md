# Bug 231: an interrupted save in a leaver's folder kept all earlier checkpoints

**Found by.** Seed 47440 of the fault simulation, in a run of 60,000 seeds after [its checks](../exemptions-of-the-checks.md) were tightened.

**How it showed.** Five machines lost power at the start of a save, and the run was resumed on two, with the others' folders inside
theirs. It kept four checkpoints where two are promised. No saved step or result was harmed.

**Cause.** A recovery removes an interrupted save only from its own folders. The leavers' copy then passed for a lost checkpoint, which
since [bug 10](10-lost-checkpoints-anchor-removed.md) keeps all that it may build on, until the run has passed it.

**Fix.** Only a later checkpoint in the run's own folders keeps what it may build on. If a saved one is lost, and only subfolders have
anything left of it, a note stands for it as for one that is wholly gone. A first fix left out those that the mark showed were never saved, but the next
recovery has a newer mark, and could not tell.

**Test.** `Retention.AnInterruptedSaveInALeaversFolderKeepsNoEarlierCheckpoint` in `tests/checkpoint/retention_test.cpp`, and the one after it.

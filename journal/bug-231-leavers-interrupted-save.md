# Bug 231: an interrupted save in a leaver's folder kept all earlier checkpoints

**Found by.** Seed 47440 of the fault simulation, in a run of 60,000 seeds after [its checks](exemptions-of-the-checks.md) were tightened.

**How it showed.** Five machines lost power at the start of a save, and the run was resumed on two, with the others' folders inside
theirs. It kept four checkpoints where two are promised. No saved step or result was harmed.

**Cause.** A recovery removes an interrupted save only from its own folders. The leavers' copy then passed for a lost checkpoint, which
since [bug 10](bug-10-lost-checkpoints-anchor-removed.md) keeps all that it may build on, until the run has passed it.

**Fix.** The clean-up leaves out the checkpoints that the mark shows were never saved.

**What remains.** The next recovery has a newer mark, and cannot tell. If the subfolders are still there then, and the run has not passed that
step, the checkpoints from before the move that are left stay until it has. Those are at most the two kept ones and their anchor.

**Test.** `Retention.AnInterruptedSaveInALeaversFolderKeepsNoEarlierCheckpoint` in `tests/checkpoint/retention_test.cpp`. The test
after it is expected to fail, and shows what remains.

# Bug 2553: two mended losses cost a kept step

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Three machines kept a step. Two disks were lost one after the other, and each `resume` exited with 0. `status` still listed the step, but no branch could begin there.

**Cause.** Keeping only gave the files second names. No recovery looked at those.

**Fix.** Each recovery and the run's finish survey every kept step as they do a checkpoint, and restore its copies. What stays wrong is noted on all disks, and named by the log and by `status`. [The journal](../every-copy-after-a-recovery.md) has the design.

**Test.** `OutlastTheLossOfEachRackInTurnAndAreListedOnTheNewDisks` and `OutlastAShrinkingList` in `tests/checkpoint/kept_steps_test.cpp`, and the simulation's seeds with kept steps.

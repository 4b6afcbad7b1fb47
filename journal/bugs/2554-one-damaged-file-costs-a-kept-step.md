# Bug 2554: one damaged file costs a kept step

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** On one disk, a bit flipped in a kept checkpoint. `resume` said nothing, and `branch` failed.

**Cause.** On one disk a checkpoint has no copy, because the one before stands in for it. A kept one has no such fallback, and was never read again.

**Fix.** Each process copies its part as it keeps the step, and reads the copy back. Recoveries mend either file from the other. `plan` counts the copy.

**Test.** `OutlastDamageToEachFileInTurn`, `HaveTheirCopiesOnOneDiskAsSoonAsTheyAreSaved` and `AreReadBackAtTheFinish` in `tests/checkpoint/kept_steps_test.cpp`.

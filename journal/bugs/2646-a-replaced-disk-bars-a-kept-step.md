# Bug 2646: a replaced disk bars a branch from a kept step

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A run went on with `--keep-every never`, and one disk was replaced. `status` listed the kept step, but `branch --from-step` exited with 2 on all machines.

**Cause.** The new disk had no folder for the step, so its machine took the step for one that was never kept, and refused for all.

**Fix.** The recovery that fills a disk gives it every kept step: its share of the files, or an empty folder if it gets none.

**Test.** `OutlastTheLossOfEachRackInTurnAndAreListedOnTheNewDisks` in `tests/checkpoint/kept_steps_test.cpp`.

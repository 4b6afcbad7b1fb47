# Bug 1122: the plan refused a run that fits

**Found** in 0.8.2's tests by a model that had not written the code. No release has it.

**How it showed.** A million neurons with nine parameters by position took 299 MB in one process. The plan said 441, so with 400 MB, `resume` refused a run that 0.8.1 had begun.

**Cause.** The fix of [1092](1092-plan-left-out-parameters-by-position.md) always counted the arrays twice, and on top of the build's peak. It also counted arrays that the file lists, which the plan had already.

**Fix.** That fix is undone, so 0.8.2 has the forecast of 0.8.1. A forecast that is too high refuses a run that could have gone on.

**Test.** `test_parameters_that_go_by_position_do_not_make_the_plan_refuse_a_run_that_fits` in `tests/cli/planning/test_memory.py`.

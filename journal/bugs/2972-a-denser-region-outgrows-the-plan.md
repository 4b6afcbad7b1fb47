# Bug 2972: an input that is only denser in one region outgrows the plan

**Open.** **Found** by a model that tested the fix of [bug 2844](2844-a-focal-input-outgrows-the-plan.md), and had not written it.

**How it shows.** A learning input reaches a whole sheet, and is about three times as dense in one of its 8 patches. `plan` gives a checkpoint of 3.4 MB, but the largest has 6.25 MB, and a run in the planned room stops at its third one. No result changes.

**Cause.** `find_crowding` calls a sample even by its variance over all targets, which says little of one patch.
`is_lopsided` also ignores a sample unless some process has five standard deviations too many of its targets. On 8 processes that is 1.5 to 2 times the mean, also under `fixed_outdegree`.

**What was considered.** Without the first check, every even projection would pay for a larger sample, and the second check would still hide smaller differences.
The plan should add up each sampled target's estimate by process, since those sums vary far less than counts of picked targets. That has not been tried.

**Test.** `test_the_plan_holds_the_checkpoint_of_a_denser_patch` in `tests/cli/disks/test_crowded_states.py` is an expected failure.

# Bug 910: a run with `sum_keys` went on with a sum that had overflowed

**Found** as a lead of the model that mended [bug 771](771-old-overflowed-sum.md). Another model reproduced it in 0.8.0.

**How it showed.** A script under 0.7.1 set learned weights, and ended while a sum beyond its range was pending. `resume` stopped when that sum arrived, but `branch` finished.
So did accepted runs of 0.2.1 to 0.4.0 with such a sum. Its last digits may have been rounded.

**Cause.** Such sums come from another grid than the model's, whose limit was not stored. So they were not checked.

**Fix.** A branch that drops a script's idle gain stores that limit as `sum_limit`. The grids of releases up to 0.4.0 had today's first plane, so those runs need no stored one.
A branch with `sum_keys` that 0.8.0 began has no limit to go by. It and its branches stay unchecked, and nothing shows whether they took such a sum.

**Test.** `test_a_rounded_sum_from_another_grid_stops_a_run_too` in `tests/cli/models/test_input_limits.py`.

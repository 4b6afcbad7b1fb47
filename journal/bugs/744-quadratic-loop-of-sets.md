# Bug 744: with `--out`, a loop of single `set`s took quadratic time

**Found** before the release of 0.8.0 by the model that fixed bug 534, as it measured that fix.

**How it showed.** After a `Simulate`, 4,000 neurons took 12.7 s instead of 0.29 s.

**Cause.** Each `set` wrote down all changes since the last `Simulate`.

**Fix.** Only the first 100 changes after a `Simulate` do so. Further ones mark the run as lacking them until they are sent. [The design](../parting-edit.md) has the costs, and a first fix that failed.

**Test.** `tests/python/test_nest_parting.py`: `a_longer_loop_of_sets_works_out_no_more_edits` and `a_kill_right_after_a_loop_of_sets_loses_none`.

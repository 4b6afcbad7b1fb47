# Bug 629: after a move, `branch --resume` refused its own branch

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** An origin was extended or removed, and the folder with both runs was moved. The job's command then said that the branch was no branch of that origin.

**Cause.** An origin was known only by its absolute path or its last step.

**Fix.** An origin that is there is known by its run's id. For one that is gone, `run.json` has the path from the branch to it, as `origins_place`. Accepting any missing folder would have let a wrong name pass.
A branch of 0.7.1 gets that key at its next `branch --resume`. If it has moved before, and its origin is gone, the refusal says so and gives the `resume` command.

**Test.** `tests/cli/branches/test_branch_changes.py`: `a_branch_knows_its_origin_after_both_were_moved`.

# Bug 644: `branch --resume` took a branch of another origin

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** The command named an origin with another seed, and extended the old seed's branch with status 0. That happened if the true origin had made no step, or if it had been replaced by a run without checkpoints.

**Cause.** Origins were compared only by their checkpoints, and a missing one counted as a match.

**Fix.** Every branch stores its origin's id, also at step 0. Another run passes for the origin only with proof: an equal checkpoint, or at step 0 a model from which the command makes the same branch.

**Test.** `tests/cli/branches/test_branch_changes.py`: `a_run_of_another_seed_is_not_the_origin_even_without_a_checkpoint`.

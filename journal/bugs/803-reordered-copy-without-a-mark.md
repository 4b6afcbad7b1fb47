# Bug 803: a run's copy without its mark counted as the user's file

**Found** by a model that had not written the code, as it compared the manual with the promises.

**How it showed.** An origin had `I_e = 400` in its file and 600 from `--set`. A copy of its `model/model.toml` was edited back to 400 and lost its `copy_id`. The branch ran with 600, and printed that.

**Cause.** The fix of [bug 538](538-edit-that-sets-a-value-back.md) took a file for the user's own unless something showed otherwise.

**Fix.** A file without a mark counts as the user's own only if the plain values of its synapse types, populations and projections stand in that file's order, and the file does not have the order of the run's copy. Otherwise `branch` asks.
The price is a question for a user who has reordered those keys, or whose file is all alphabetical. A copy that was put into the very order of the user's file cannot be told from that file, and counts as it.

**Test.** `so_does_a_copy_that_has_lost_its_mark` in `tests/cli/branches/test_branch_files.py`.

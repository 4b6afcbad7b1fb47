# Bug 1423: an ancestor's copy undid a --set

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** A file had the rate 500, its run `--set` 2000, and a branch set 500 again. A further branch from the run's copy had 2000, unasked.

**Cause.** The origin's model equalled its file, so nothing seemed to have been set. But the new file did not descend from that file.

**Fix.** The origin's file counts only if both files have the same mark, or none.

Files with the same mark cannot be told from edits of each other. So if one differs from the origin's file in a value that the origin still has, that is taken as the user's edit.

**Test.** `AnAncestorsCopyUndoesNoOption...` in `tests/model/whole_model_test.cpp`, and the drawn chain in `tests/cli/branches/test_branch_files.py`.

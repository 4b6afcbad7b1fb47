# Bug 1301: a branch dropped its origin's `stream`

**Found** in 0.8.2 by a model that had not written the code, in its test of the promises.

**How it showed.** Two trials differed by `--set` of a `stream`. Their branches' file gave that stimulus another name and rate, and both got the same noise, with status 0.

**Cause.** The merge took the stimulus for a new one. Its doubts left out `stream` and `draws`, since a branch writes those itself.

**Fix.** [Nothing is merged](../whole-model.md), and `branch` asks for a `stream` as for any value. It lists those that it has written itself. A stored branch with these texts must be accepted.

**Test.** The table of histories in `tests/model/whole_model_test.cpp`, and `tests/cli/branches/test_branch_stimuli.py`.

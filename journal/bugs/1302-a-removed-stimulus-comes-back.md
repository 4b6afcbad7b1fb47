# Bug 1302: a stimulus that the origin had removed came back

**Found** in 0.8.2 by a model that had not written the code, in its test of the promises.

**How it showed.** The origin had `--set stimulus=[]`. A branch's file only renamed the stimulus, and the branch had 500 spikes for 0, with status 0.

**Cause.** The merge left a removed section out only if its text was unchanged, and asked nothing otherwise.

**Fix.** [Nothing is merged](../whole-model.md). After such an option, `branch` needs the origin's list, a copy of its model, or a `--set` of the whole list. A stored branch with these texts must be accepted.

**Test.** The table of histories in `tests/model/whole_model_test.cpp`, and `tests/cli/branches/test_branch_stimuli.py`.

# Bug 1040: renaming a recorder undid the origin's `--set` of it

**Found** as a lead by a model that read 0.8.1, and reproduced by another.

**How it showed.** After `run --set recorder.R.interval=2`, a branch whose file only renamed `R` sampled at the file's interval, with status 0. A renamed stimulus, projection or synapse type kept its values.

**Cause.** Recorders were paired by name alone.

**Fix.** To inherit values, recorders are paired as stimuli are, so one that differs only in its name is the same. If two could be that one, `branch` refuses as in [bug 874](874-a-copy-gets-the-set.md).
The samples still go by name, so the list of changes calls the recorder new. With a new name and further edits it inherits nothing, like a stimulus, but see [bug 1111](1111-a-set-without-an-heir-is-dropped.md).

`saved-with.toml` now has `follows_names`. Without it, `branch --resume` merges as the branch's release did, and has no doubts: the stored model's digest decides.
Earlier branches keep their bits and resume unasked, as in [bug 871](871-renaming-undoes-a-set.md).

**Test.** `tests/cli/branches/test_branch_stimuli.py`: `a_renamed_recorder_keeps_what_the_origin_has_set`, the one after it, and the last.

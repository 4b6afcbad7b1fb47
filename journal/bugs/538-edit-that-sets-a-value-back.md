# Bug 538: `branch --model` ignored an edit that set a value back

**Found** in 0.7.1 by a model that had not written the code, in its test of results and their readers.

**How it showed.** An origin had `I_e = 400` in its file and 600 from `--set`. A copy of its `model/model.toml`, edited from 600 to 400, ran with 600.

**Cause.** A value counted as unedited if it equalled that in the user's first file, whichever text had been copied.

**Fix.** A run marks its `model.toml`, and a branch compares its file with the text that the mark names. Without proof it asks. [Which text was edited](../which-text-was-edited.md) has the options and costs.

**Test.** `tests/cli/branches/test_branch_files.py`: `an_edit_of_the_runs_copy_sets_a_value_back`, the two tests after it, and `a_drawn_chain_of_branches_has_the_values_that_were_written_last`.

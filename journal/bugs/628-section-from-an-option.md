# Bug 628: a section from `--set` made `branch --model` forget all of the origin's options

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** After `run --set 'recorder=[{...}]'`, a branch with another file dropped the recorder. With `--seed` it was refused.

**Cause.** The origin's two texts were paired by position, and the inheritance gave up if their numbers of sections differed.

**Fix.** The lists are merged. A section that `--set` added stays, unless the file has an equal one or one of its name. One that `--set` removed stays away, unless the user has edited it.

**Test.** `tests/cli/branches/test_branch_files.py`: `a_list_of_sections_from_an_option_stays_beside_the_files_new_ones`.

**Since 0.9.0,** a file is [the whole model](../whole-model.md), and nothing is merged. The test is `a_file_drops_no_section_that_an_option_has_added`.

# Bug 540: a lesion and a gain cancelled each other

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** After `gain=0.5`, a file with `gain.set` doubled all other weights. After a lesion, `--set projection.0.gain=0.5` brought the cut weights back.

**Cause.** The manual has two values, but the document has one key, and both `--set` and the inheritance replaced it whole.

**Fix.** Both take the gain apart first (`gain_parts.hpp`). A key of its own for the lesion would have changed released model files. `--set ...gain=1` no longer ends a lesion; `gain.set=[]` does.
The numbers of a ratio are no longer inherited one by one either, since a `from` of the origin could meet a `to` of the file.

**Test.** `tests/cli/branches/test_branch_files.py`: `a_lesion_and_a_factor_keep_each_other`, and the drawn chains.

**Since 0.9.0,** a file is [the whole model](../whole-model.md), and `branch` asks about the factor: `a_lesion_in_a_file_undoes_no_factor_of_an_option`.

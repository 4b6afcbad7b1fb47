# Bug 208: a refused branch of a branch blocked its folder

**Found by.** A model that tested this release's fixes of saves and folders.

**How it showed.** `model/recorded-before.toml` stayed, and the corrected command found `model` in the way.

**Cause.** That file and the list of a copy's names were added at the same time, and the list lacked it.

**Fix.** The list has it.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_refused_branch_of_a_branch_leaves_no_folder`, whose branch has every
kind of file.

# Bug 650: a rename that was done but reported failure stopped a command

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** With a mock of NFS, `run`, `branch` and a conversion exited with 3, and `--output` with 1.

**Cause.** The renames of edge rows and of exports did not allow for a lost answer, as those of `Disk` do.

**Fix.** Both use `rename_or_error`, which counts the rename as done if the target now is the source's inode.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_rename_whose_answer_was_lost_counts_as_done`.

# Bug 407: a branch on hosts began before a subfolder's unsaved end

**Found by.** A model that tested the fixes of folders and saves.

**How it showed.** One machine had extended the origin without checkpoints, and its folder was put into an old one. `branch` on two hosts exited with 0, from the old step.

**Cause.** The latest folder was chosen by its saved step alone, which was the same in both.

**Fix.** Among those, the one that ended last counts. A host that cannot use its origin tells the others of its subfolders' steps too. `weights` was mended with bug 387.

**Test.** `test_a_branch_does_not_begin_before_the_unsaved_end_of_a_subfolder` in `tests/cli/branches/test_origins_of_machines.py`.

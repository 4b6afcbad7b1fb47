# Bug 453: one unreadable subfolder hid the later ones from `status`

**Found by** a model that tested the folders. It is a remainder of bug 387.

**How it showed.** DIR and `m1` had saved 500 steps, and `m2` 1,000. If `m1/record` could not be listed, `status` gave 500.

**Cause.** The first error ended the loop over the subfolders.

**Fix.** Only that subfolder is left out.

**Test.** `test_status_counts_a_subfolder_after_one_that_cannot_be_listed` in `tests/cli/folders/test_machine_files.py`.

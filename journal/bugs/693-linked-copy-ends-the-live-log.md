# Bug 693: resuming a copy by hard links ended a live script's log

**Found** in 0.7.1 as a lead of a model that had not written the code, in its test of the operator's tools.

**How it showed.** A script's run was copied with `cp -al` between two calls, and the copy was resumed. The script's results were right, but its run's log hid all later changes: the reference ended at step 1,000 of 2,000.

**Cause.** `resume` appended its end mark to the file that both folders shared.

**Fix.** None was needed any more when the lead was tried. Since `ChangeFile::renew`, every epoch writes to copies of its own.

**Test.** `tests/python/test_nest_history.py`: `resuming_a_copy_by_hard_links_leaves_the_live_run_its_changes`.

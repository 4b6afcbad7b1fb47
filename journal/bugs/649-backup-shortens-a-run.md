# Bug 649: an older backup that was put back made `resume` refuse

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** A backup of 300 ms was copied over a run of 900 ms. `resume` refused a `--duration 300` that nobody had given.

**Cause.** The check did not tell a stored duration from a given one.

**Fix.** A stored duration grows to the last saved step of any machine, and the log says so. A given one is still refused.

**Test.** `tests/cli/folders/test_copied_folders.py`: `an_older_backup_that_is_put_back_shortens_no_run`.

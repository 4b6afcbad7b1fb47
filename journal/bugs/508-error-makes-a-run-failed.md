# Bug 508: one error made `status` say `failed`

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** `status` called a finished or a live run `failed`, with status 0.

**Cause.** `read_ending` and `read_status_file` took any error for a missing file.

**Fix.** Both let a failure through, so `status` exits with 3. On a lasting error it does so until a `resume` has written the file anew.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_makes_no_finished_run_a_failed_one` and `a_failed_read_makes_no_live_run_a_failed_one`.

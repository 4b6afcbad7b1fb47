# Bug 503: a refused `resume` removed `run.json` after one failed `open`

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** After the refusal, the folder held no `run.json`. `report.json` and `machine-0.json` went the same way.

**Cause.** `EarlierFiles` noted that there had been no such file, and restored that state.

**Fix.** A file that cannot be read is kept under a second name, and renamed back. Stopping at the error was not chosen: a bad sector in `report.json` would then block every `resume`.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_refused_resume_removes_no_file_that_it_failed_to_read`.

# Bug 18: an old report made an unfinished run finished

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** A backup that was refreshed without deleting kept the report of before an extension. `status` said
`finished`, and a lone `resume` exited with 0.

**Cause.** `read_ending` believed any intact report.

**Fix.** It compares the report's model and duration with `run.json`, and its steps with the mark. It does not demand an
`.ended` mark at the last step, since a recovery during the farewell writes a `.running` one, and all is safe by then.

**Test.** `tests/cli/folders/test_copied_folders.py`: `test_an_old_report_does_not_finish_an_extension` and the two after it.

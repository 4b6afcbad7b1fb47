# Bug 383: a rerun took the files of the 0.5.0 run that it replaced

**Found by.** A model that tested folders and saves.

**How it showed.** A backup of a run of 0.5.0 was refreshed from its rerun without deleting. `resume` there went on from the old checkpoint, and the record was a mixture.

**Cause.** Since bug 283, 0.5.1 can give a model another record than 0.5.0, but both wrote their files under one digest.

**Fix.** Runs that 0.5.1 begins have a digest of their own. Those of 0.5.0 keep theirs.

**Test.** `test_a_rerun_takes_no_files_of_the_last_release` in `tests/cli/folders/test_foreign_files.py`.

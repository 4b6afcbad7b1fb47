# Bug 173: `lost+found` made a plain `resume` fail

**Found by.** A model that tested the running cluster of 0.4.0 independently.

**How it showed.** With DIR the root of a volume, every host exited with 3: it could not list `lost+found`.

**Cause.** The search for leavers' `machine-N.json` let the error through.

**Fix.** A subfolder that cannot be listed holds no leaver.

**Test.** `tests/cli/folders/test_machine_files.py`: `test_a_subfolder_that_cannot_be_listed_is_passed_over`.

# Bug 184: a path that is not UTF-8 was stored wrongly

**Found by.** A model that tested the running cluster of 0.4.0 suspected it, and the test below showed it.

**How it showed.** A plain `resume` did not find such a secret file, and a branch lost the way to such an origin.

**Cause.** JSON holds only UTF-8, and other bytes were replaced.

**Fix.** Such a path is stored as an array of bytes.

**Test.** `tests/cli/folders/test_machine_files.py`: `test_paths_need_not_be_utf8`.

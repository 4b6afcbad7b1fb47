# Bug 1003: a timeout or a lack of memory on `lock` counted as bad input

**Found by.** A model that had not written the code, checking records of 0.8.1 under faults.

**How it showed.** If one `open` of `lock` failed with ETIMEDOUT, ENOMEM or ENFILE, the command exited with 2 instead of 3. A job script gives up at that status.

**Cause.** The fix of bug 867 had lengthened a list of the errors that are faults, and all others were still blamed on the user. An export's draft had such a list too, so a full disk gave 2 there.

**Fix.** The list is turned round, and both places share it: `shows_unfit_name` knows the errors that are the name's fault. Any other gives 3 for a run, and 1 for an export.

**Test.** `test_a_folder_is_bad_input_only_if_its_name_is_at_fault` and `test_an_export_is_bad_input_only_if_its_name_is_at_fault` in `tests/cli/folders/test_folders_short_of_a_file.py`.

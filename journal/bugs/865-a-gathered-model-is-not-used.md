# Bug 865: a gathered model is not used

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** A run was gathered on a machine whose model file had decayed. `resume` refused without advice, though the gathered folders had the file intact.

**Cause.** The advice looked only for spares, which only the first machine has.

**Fix.** It also looks in the folders inside, for a file with the right checksum, and prints the command that puts it back.

**Test.** `test_the_model_is_put_back_from_a_gathered_folder` in `tests/cli/folders/test_folders_short_of_a_file.py`.

# Bug 867: a full disk counts as bad input

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** A machine with a full disk and no run folder exited with 2 instead of 3.

**Cause.** Unless the disk was broken, a failure to make the folder or its lock was blamed on the path.

**Fix.** A full disk or quota is now a fault of the disk there too.

**Test.** `test_a_disk_without_room_for_the_folder_is_no_bad_input` in `tests/cli/folders/test_folders_short_of_a_file.py`.

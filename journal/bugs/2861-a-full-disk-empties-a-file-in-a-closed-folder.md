# Bug 2861: a full disk emptied a recorder's file in a folder that cannot be written

**Found** by a model that had not written the code, which read the changes to the tests since 0.10.0.

**How it showed.** With `overwrite_files`, the user could write a recorder's file but not its folder, and the disk had no room for the new text. `Simulate` raised the disk's error, and the file had lost its old text.
The fix of [bug 704](704-full-disk-garbles-overwritten-file.md) had kept that. It was seen with a simulated refusal and a simulated full disk.

**Cause.** `_replacing` in `python/spikemux/nest/event_files.py` reserves the room in a temporary file beside the old one. If it might not make that, it reserved nothing. It then emptied the file before it wrote.

**Fix.** In such a folder, the file itself gets as many empty lines as the new text has bytes. A failure cuts them off again, and a kill leaves the old trial with empty lines after it.
`FALLOC_FL_KEEP_SIZE` would leave nothing, but not every file system has it.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_full_disk_keeps_all_files_in_a_folder_that_cannot_be_written` and `a_folder_that_cannot_be_written_gets_the_same_new_texts`.

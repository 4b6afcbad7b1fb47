# Bug 2861: a full disk empties a recorder's file in a folder that cannot be written

**Open.** **Found** by a model that had not written the code, which read the changes to the tests since 0.10.0.

**How it shows.** With `overwrite_files`, the user may write a recorder's file but not its folder, and the disk has no room for the new text. `Simulate` raises the disk's error, and the file has lost its old text.
The fix of [bug 704](704-full-disk-garbles-overwritten-file.md) had kept that. It was seen with a simulated refusal and a simulated full disk, not on a real one.

**Cause.** `_replacing` in `python/spikemux/nest/event_files.py` reserves the room in a temporary file beside the old one. If it may not make that, it reserves nothing. It then empties the file before it writes.

**Fix.** None has been tried. The room could be reserved behind the end of the file itself, with `FALLOC_FL_KEEP_SIZE`.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_full_disk_keeps_all_files_in_a_folder_that_cannot_be_written` is a strict expected failure.

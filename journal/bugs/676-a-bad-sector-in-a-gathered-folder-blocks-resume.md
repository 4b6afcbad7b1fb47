# Bug 676: one bad sector in a gathered folder blocks every resume

**Found** by a model that had not written the code, testing the fixes to storage. No release had it.

**How it showed.** Three machines' folders were gathered in one. One file of the older checkpoint gave a lasting read error. `resume` ended with status 3, also with `--accept-lost-steps`, although the file's copy was intact.

**Cause.** Since the fix of 505, any failed read in a subfolder stopped the command, whether or not the run needed the file.

**Fix.** All subfolders first give what can be read. The command then goes on if the folder has the record, and either an intact file of every part that the subfolder lists or a later saved state. Otherwise it stops, unless the user accepts lost steps.
A subfolder without an intact `run.json` still stops it, since its log of changes has not been taken. The message says to move the subfolder out.

**Tests.** `test_a_copy_makes_up_for_a_file_that_cannot_be_read` and `test_a_part_that_cannot_be_read_in_any_subfolder_is_given_up_only_on_request`.

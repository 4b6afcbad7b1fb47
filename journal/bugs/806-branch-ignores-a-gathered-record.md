# Bug 806: `branch` ignores a gathered copy of a damaged file of the record

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** `branch` said that no disk holds the intact record, though another machine's folder inside the origin had it.

**Cause.** `take_in_for_reading` left gathered folders alone if the checkpoint was intact. A branch needs the record too.

**Fix.** Its caller says what it needs. With gathered folders, `branch` thus reads the record once more.

**Test.** `test_a_branch_takes_a_gathered_copy_in_for_a_damaged_file_of_the_record`.

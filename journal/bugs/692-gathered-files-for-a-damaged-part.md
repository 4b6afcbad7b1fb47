# Bug 692: `weights` took gathered files in for a missing part, but not for a damaged one

**Found** by a model that had not written the code, as a lead from reading how gathered folders are taken in.

**How it showed.** `weights` reported a wrong checksum, although a folder inside the run's had an intact copy.

**Cause.** Readers took such folders in only if the last checkpoint failed to open, and opening reads no items.

**Fix.** If there are such folders, `weights` and `branch` first read all that the checkpoint needs. That costs them one more pass over it.

**Test.** `test_weights_take_a_gathered_copy_in_for_a_damaged_part`.

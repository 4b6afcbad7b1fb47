# Bug 616: with a count of checkpoints, the run ignores a lack of room

**Found** by a model that had not written the code, testing saving and resuming.

**How it showed.** With `--weights-every 8checkpoints` on a disk as large as the weights, the run stopped with "No space left on device". With `auto`, it said what it lacked, and went on.

**Cause.** The room was only looked at if the run chose the number of slices itself.

**Fix.** It is looked at for a given number too. The run then stores all slices that are due or none, since fewer would break the count without a word.

**Test.** `test_with_a_count_and_no_room_a_run_says_so_and_stores_no_slices`.

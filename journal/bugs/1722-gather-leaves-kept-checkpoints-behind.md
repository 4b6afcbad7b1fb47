# Bug 1722: `gather` left kept checkpoints behind

**Found by.** A model that tested runs on several machines independently.

**How it showed.** After `gather`, the manual lets the user remove the other folders. `status` still listed the kept steps, but `branch --from-step` found them incomplete, and their other parts were gone.

**Cause.** `take_in()` did not know `checkpoints/kept/`.

**Fix.** It takes each kept folder's states as it does the run's.

**Test.** `tests/cli/folders/test_gather.py`: `test_kept_checkpoints_outlast_the_folders_that_they_were_gathered_from`.

# Bug 643: a refreshed backup is read and branched at its old step

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** A backup had been tried with `resume`, and was then refreshed from the run. `status`, the readers and `branch` took its old step, with status 0.

**Cause.** The mark of the latest epoch counts, even beside an intact mark of a later step.

**Fix.** Readers, `branch` and the check of the duration take the furthest intact mark of the run whose checkpoint and last segment are there. A recovery still goes by epochs, and finds the later checkpoint by itself.
At first, `branch` was then refused if the backup had been copied over the run, since its `run.json` has the shorter duration. So `require_saved_end` now accepts a saved step beyond the last one.
The change alters the saved step for every caller, so it was held back until 3,000 seeds of the fault simulation had passed with it.

**Test.** `test_merged_copies_are_read_and_branched_at_the_later_step` in `tests/cli/results/test_readers_of_folders.py`.

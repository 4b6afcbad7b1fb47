# Bug 643: a refreshed backup is read and branched at its old step

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** A backup had been tried with `resume`, and was then refreshed from the run. `status`, the readers and `branch` took its old step, with status 0.

**Cause.** The mark of the latest epoch counts, even beside an intact mark of a later step.

**Open, after an attempt.** Letting readers take the furthest mark whose files are there mended a refreshed backup. With the backup copied over the run, `branch` was then refused. `require_saved_end` must then accept a saved step beyond the last one. The change alters the saved step for every caller, and had not been through the fault simulation, so it was not kept.

**Test.** The expected failure `test_merged_copies_are_read_and_branched_at_the_later_step` in `tests/cli/test_readers_of_folders.py`.

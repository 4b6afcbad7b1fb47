# Bug 315: a record of 0.2.1 was read as a later run's

**Found by.** A model that tested the folders of 0.5.0 had it as a lead, and another reproduced it.

**How it showed.** With the `record/` of a 0.2.1 run in place of that of a 0.5.0 run, `spikes` gave the other model's spikes with status 0.

**Cause.** A mark without a label was refused only if its format was an earlier one. That of 0.2.1 is an empty file, and passed for a damaged one.

**Fix.** If the mark has no label, the formats of all the folder's files count.

**Test.** `test_a_record_whose_mark_has_no_content_does_not_pass_for_a_later_runs` in `tests/cli/folders/test_marks.py`.

**Afterwards.** Another model found that a later release's foreign record passed too, if its mark was empty (bug 350). Without a label, the segments must now have the checkpoints' digest.
In a folder without checkpoints nothing else can tell. The test is `test_an_empty_mark_does_not_hide_that_the_record_is_another_runs`.

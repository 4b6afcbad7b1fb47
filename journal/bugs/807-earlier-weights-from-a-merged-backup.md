# Bug 807: a merged backup gives earlier weights as those of the end

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** A run had ended without a checkpoint, and was merged with an older backup. `weights` gave those of the last checkpoint, with status 0 and no notice.

**Cause.** `require_saved_end` compared the saved step only with the report and the duration. Both were the backup's. The fix of bug 643 had widened the check from an equal step to any later one.

**Fix.** If the record reaches the duration, the saved step must reach the record's end. Both steps come from one mark, which a merge cannot mix. `branch` has the same check.

**Test.** `test_a_merged_copy_gives_no_earlier_state_for_an_end_without_a_checkpoint`.

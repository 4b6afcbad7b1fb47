# Bug 290: a lost mark was taken for a run without checkpoints

**Found by.** A model's reading of 0.5.0.

**How it showed.** With only the origin's mark lost, `branch` and `weights` said that the run had ended without a checkpoint.

**Cause.** They compared the mark with the report's last step, and not with its last saved one.

**Fix.** They say that the mark is lost. `resume` writes it again, without simulating.

**Test.** `test_a_lost_mark_is_not_taken_for_a_run_without_checkpoints` in `tests/cli/saving/test_one_disk.py`.

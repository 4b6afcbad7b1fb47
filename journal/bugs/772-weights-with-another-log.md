# Bug 772: `weights` read a checkpoint with another script's log

**Found** as a lead, by reading, of the model that gave `branch` that check. Another model reproduced it.

**How it showed.** With another script's log copied into a kept run, `weights` ended with status 0. It takes the model from the log, and the learned weights from the checkpoint.

**Cause.** A checkpoint's totals name the changes that it includes, but a reader outside a run did not get the totals.

**Fix.** It gets them, and `weights` makes the check of `resume` and `branch`. Checkpoints of 0.7.1 and earlier do not name their changes.

**Test.** `tests/python/test_nest_log.py`: `weights_are_not_read_with_the_log_of_another_script`.

# Bug 497: one failed read dropped a script's changes

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools, and by another in a review of the design.

**How it showed.** `resume` and `branch` gave status 0 and 1,410 spikes in place of 3,510.

**Cause.** The log was checked in one read and used in another, and an error passed for its end. Nothing tied a checkpoint to its changes.

**Fix.** An error throws, by [the reading layer](../reading-layer.md). A checkpoint stores the digest of its changes, and the log gets its end mark only after that has been compared.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_drops_no_change_of_a_script`. `tests/python/test_nest_log.py`: `a_checkpoint_is_refused_with_the_log_of_another_script`.

# Bug 1802: removing a kept step could end the run

**Found by.** A model that tested the care of a long run independently.

**How it showed.** The manual lets the user remove a kept step at any time. If the run was just keeping it, it ended with status 3 and `cannot open run/checkpoints/kept`.

**Cause.** It synced folders that were gone.

**Fix.** An error is ignored if the folder that was being filled is gone.

**Test.** `tests/cli/branches/test_kept_checkpoints.py`: `test_a_step_may_be_removed_while_it_is_being_kept`.

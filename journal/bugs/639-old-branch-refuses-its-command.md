# Bug 639: `branch --resume` refuses its own branch of 0.7.0

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** The command that had made a branch with a nested `redraw` was refused as another model's.

**Cause.** `run --resume` knew of biased redraws, and `branch --resume` did not.

**Fix.** [One judgement](../one-judgement.md) gives the run's quirks, and both read the command's model with them.

**Test.** `test_a_branch_with_a_biased_set_takes_its_own_command` in `tests/cli/releases/test_earlier_mistakes.py`.

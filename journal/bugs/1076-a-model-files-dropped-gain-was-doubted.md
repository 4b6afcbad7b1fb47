# Bug 1076: a right branch of a model file was doubted as a script's

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1014, which caused it. No release has it.

**How it showed.** 0.7.1 had dropped a gain in a branch without steps, whose origin was then removed. A branch of that was refused.

**Cause.** The check did not ask whether the populations have a script's names, as the older one does.

**Fix.** It asks. A model file that has such names is still doubted needlessly.

**Test.** `a_gain_that_a_model_file_dropped_is_not_taken_for_a_scripts` in `tests/cli/releases/test_earlier_mistakes.py`.

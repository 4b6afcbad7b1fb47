# Bug 720: a gain on an old branch of a script's run gave wrong weights

**Found by.** A model that had not written the code, testing upgrades.

**How it showed.** 0.7.1 had continued a kept run by a plain branch. Today's `gain=0.5` on that branch turned weights of 200 into 5, with status 0.

**Cause.** The fix of bugs 668 and 669 sets a script's gain apart only in a model that is made from a log. The old branch has it as a plain `gain`.

**Fix.** The judgement stores which of such a branch's gains are the script's, in `scripts_gains`. A new branch reads its origin with those set apart, and without the idle gains of learning projections. With `--model` nothing is set apart, since the user's file then shows the gains that count.

**Test.** `test_a_gain_acts_on_a_scripts_weights_in_an_old_branch_of_its_run` in `tests/cli/releases/test_earlier_mistakes.py`.

# Bug 725: a wrong second branch of a script's run counted as safe

**Found by.** A model that had not written the code, testing upgrades.

**How it showed.** Under 0.7.1, a gain had replaced a script's weights one plain branch after the script's run. `status` said nothing, and `resume` went on.

**Cause.** The judgement asked only whether the direct origin is a script's run.

**Fix.** It follows the `scripts_gains` of [bug 720](720-gain-on-an-old-branch-of-a-script.md) from branch to branch. It now also finds an origin that was moved together with its branch and lies beside it. If the branch in between is gone, nothing stored tells that a gain was a script's.

**Test.** `test_a_gain_that_met_a_scripts_weights_is_found_behind_a_plain_branch` in `tests/cli/releases/test_earlier_mistakes.py`.

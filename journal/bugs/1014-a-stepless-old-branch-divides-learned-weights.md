# Bug 1014: a branch of an old branch without steps divided a script's learned weights

**Found** in 0.8.1 by a model that had not written the code, in its test of the fix of bug 833.

**How it showed.** 0.7.1 ran a script that set learned weights from 10 to 200, and made a branch of it with no step of its own. A branch of that with a gain of 0.5 had weights of 5. One with no change was wrong too.

**Cause.** The fix of [bug 720](720-gain-on-an-old-branch-of-a-script.md) took the script's idle gain out of the origin's model, but not out of `saved-with.toml`. An origin without steps has its own origin's checkpoint, whose weights are scaled by the gains in that file.

**Fix.** The gain goes from that file too. A stored branch of 0.8.1 shows the mistake, since its checkpoint has a gain that its origin's text lacks, and it now needs `--accept-earlier-results`. So `known_mistakes` is 3. For those of 0.8.0, see [bug 1071](1071-divided-weights-of-0-8-0-were-not-doubted.md).

**Test.** `tests/cli/releases/test_earlier_mistakes.py`: `an_old_branch_without_steps_passes_on_a_scripts_learned_weights`, `a_right_branch_of_a_scripts_old_branch_is_not_doubted`, and the folder `script-set-divided`.

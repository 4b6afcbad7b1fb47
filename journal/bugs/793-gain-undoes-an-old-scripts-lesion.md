# Bug 793: a gain on an old branch brought back weights that a script had set to 0

**Found by.** A model that had not written the code, testing the fixes of kept runs and models.

**How it showed.** `gain=0.5` gave them half of their first weight. After one `branch --model`, [bug 720](720-gain-on-an-old-branch-of-a-script.md) was back too.

**Cause.** A gain of 0 was always taken for the user's, and a branch with a file passed no `scripts_gains` on.

**Fix.** A 0 is the user's only if the origin had another gain. A branch with a file passes on those that it leaves alone.

**Test.** `test_a_scripts_weights_outlast_a_branch_with_a_copy_of_the_old_model` in `tests/cli/releases/test_earlier_mistakes.py`.

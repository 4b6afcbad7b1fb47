# Bug 1153: a moved stimulus passes for a removed one, and loses the origin's `--set`

**Found** in 0.8.2's tests by a model that had not written the code. It lies beside [1111](1111-a-set-without-an-heir-is-dropped.md), and 0.8.1 has it too.

**How it shows.** The origin has two stimuli without names, and `--set stimulus.1.rate=9000`. A branch's file removes the first, and moves the second to its target. The branch runs with the file's rate of 1,000 and status 0. If the first stays, it asks.

**Cause.** `by_similarity` pairs any two unnamed sections of one model and target, however unlike, and `loose_pairs` doubted no such pair.

**Fix.** An edited stimulus is now [in doubt until it is shown to be sure](../sure-heirs.md). `branch` refuses this edit, and names the value and the option that keeps or drops it. That page also has the cost.

**Test.** `nor_does_moving_a_stimulus_to_the_target_of_a_removed_one` in `tests/cli/branches/test_branch_stimuli.py`, and the drawn edits of `tests/model/inheritance_test.cpp`.

# Bug 1150: renumbering stimuli to make room for a new one drops the origin's `--set`

**Found** in 0.8.2's tests by a model that had not written the code. It lies beside [1111](1111-a-set-without-an-heir-is-dropped.md), and 0.8.1 has it too.

**How it shows.** The origin has `--set stimulus.in1.rate=9000`. A branch's file renames `in1` and `in2` to `in2` and `in3`, and adds a new `in1`. The branch runs with the file's rate of 1,000 and status 0, and has 60 spikes instead of 266. Only its list of changes shows that. If the new stimulus is called `in0`, it asks.

**Cause.** `loose_pairs` doubted a name only if its heir equals another old section. It did not if the old section now stands unchanged under another name.

**Fix.** An edited stimulus is now [in doubt until it is shown to be sure](../sure-heirs.md). `branch` refuses this edit, and names the value and the option that keeps or drops it. That page also has the cost.

**Test.** `renumbering_for_a_new_first_stimulus_drops_no_override_unasked` in `tests/cli/branches/test_branch_stimuli.py`, and the drawn edits of `tests/model/inheritance_test.cpp`.

# Bug 1111: the origin's `--set` was dropped unasked if its stimulus found no heir

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it showed.** A branch's file split `drive` into `early` and `late`. Both had the file's rate in place of the one that `--set` gave the origin, with status 0. Renumbering `in1`, `in2` as `in2`, `in3` lost the rate too.

**Cause.** The checks of bugs [874](874-a-copy-gets-the-set.md) and [1041](1041-named-first-part-loses-a-set.md) looked only for rivals of an heir that had been found, and never doubted a name.

**Fix.** One rule for stimuli and recorders: a value without a sure heir may belong to any section of its model without a sure past. If that section still has the value that `--set` overruled, `branch` refuses and names the options that settle it.
A name is not sure if it has passed to what is otherwise exactly another section that is edited or gone. The pairing itself is unchanged, so no accepted branch gets other bits. Earlier branches are treated as in [bug 1040](1040-renamed-recorder-loses-a-set.md).

**Cost.** Whoever replaces such a stimulus with a new one of the same model and the same overruled value is asked once.

**Left at first.** If neither text had the key, the new section also needed all of the old one's values but its name and times. So a stimulus with a new name and a new rate lost a `--set` of `neurons` unasked.
[The rule that replaced this one](../sure-heirs.md) asks for that too.

**Test.** `test_a_value_without_a_sure_heir_needs_options_for_all_that_could_be_it` in `tests/cli/branches/test_branch_stimuli.py`. `test_but_not_if_nothing_is_in_doubt` adds and removes stimuli unasked.

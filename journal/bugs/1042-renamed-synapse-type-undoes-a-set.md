# Bug 1042: renaming a synapse type undid a `--set` that referred to one

**Found** by a model that looked for relatives of [bug 1040](1040-renamed-recorder-loses-a-set.md).

**How it showed.** The origin had `--set` the `synapse_type` of a projection and a `weight_sampler` from `T` to `U`. A branch whose file renamed `U` was refused for an unknown type, and one that renamed `T` for other wiring.

**Cause.** That of [bug 871](871-renaming-undoes-a-set.md), whose fix covered only populations: the new name counted as an edit, or the old one was kept.

**Fix.** Once the synapse types are merged, all three texts refer to them by the branch's names. Earlier branches are treated as in bug 1040.

**Test.** `test_a_renamed_synapse_type_is_still_the_one_that_the_origin_has_set` in `tests/cli/branches/test_branch_stimuli.py`.

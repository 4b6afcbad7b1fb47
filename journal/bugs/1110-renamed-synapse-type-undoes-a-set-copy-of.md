# Bug 1110: renaming a synapse type undid a `--set` of `copy_of`

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it showed.** The origin had `--set synapse_type.used.copy_of=frozen` in place of `fast`. If a branch's file only renamed `fast`, the frozen weights learned, with status 0. If it renamed `frozen`, the branch was refused.

**Cause.** The fix of [bug 1042](1042-renamed-synapse-type-undoes-a-set.md) did not know `copy_of`, and changed references only after the synapse types had been merged.

**Fix.** `copy_of` is a reference too, and all references get the branch's names before any value is compared. Earlier branches are treated as in [bug 1040](1040-renamed-recorder-loses-a-set.md).

**Test.** `test_so_is_the_one_that_another_is_a_copy_of` in `tests/cli/branches/test_branch_stimuli.py`.

# Bug 833: a gain undoes a script's weights in an old second branch whose origins are gone

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** As [bug 720](720-gain-on-an-old-branch-of-a-script.md), on a branch of a branch, both made by 0.7.1.

**Cause.** Only the first branch's `run.json` says that it came from a script.

**Fix.** The fact is stored nowhere, so `branch` refuses the new gain, and says how to write either meaning with the key `script`. It does so if the chain of origins ends at a branch of 0.7.x whose own origin is gone, and the populations are numbered as a script numbers them.
A later branch keeps those projections in `doubtful_gains`. The same refusal meets `branch --model` on a gain that is known to be an old script's, which undid its weights too.
A stored branch that has already replaced such a gain needs `--accept-earlier-results`.

That flag was weighed as the way past the refusal. But a user who gives it for another reason would get the wrong weights unasked.

**Cost.** A model that only has such names is asked needlessly. A branch that 0.8.0 made of such a run shows nothing once that run is gone too, and neither does its `branch --model` of a first branch.

**Test.** The two `test_a_gain_does_not_undo_` tests, and `test_an_old_branch_that_may_have_replaced_a_scripts_gain_is_doubted_without_its_origins`, in `tests/cli/releases/test_earlier_mistakes.py`.

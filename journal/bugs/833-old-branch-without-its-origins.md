# Bug 833: a gain undoes a script's weights in an old second branch whose origins are gone

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** As [bug 720](720-gain-on-an-old-branch-of-a-script.md), on a branch of a branch, both made by 0.7.1.

**Cause.** Only the first branch's `run.json` says that it came from a script.

**Open**, and not tried. The names of a script's populations could serve to refuse such a gain.

**Test.** `test_a_gain_acts_on_a_scripts_weights_in_an_old_branch_whose_origins_are_gone` in `tests/cli/test_earlier_mistakes.py`, an expected failure.

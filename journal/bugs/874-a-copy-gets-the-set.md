# Bug 874: a copy of an unnamed stimulus got the `--set` of the original

**Found** in 0.8.0 by a model that had not written the code, in its test of models and scripts.

**How it showed.** A branch's file gave a stimulus a `stop`, and put a copy with that `start` above it. The copy got the rate that `--set` gave the origin, and the original lost it.

**Cause.** Of two equally similar stimuli, the nearer one was taken.

**Fix.** `rival_pairs` finds the pairings that take no more edits, or whose unnamed stimulus also has all of the old one's values but the times. If one of them would give another value, `branch` refuses and names the `--set` options that settle it.
Only swaps of two pairs are tried. Which of the two keeps the noise still goes by similarity. Earlier branches are treated as in [bug 871](871-renaming-undoes-a-set.md).

**Test.** `tests/cli/branches/test_branch_stimuli.py`: `a_stimulus_that_is_split_in_two_needs_options_for_what_the_origin_has_set`, and the two after it.

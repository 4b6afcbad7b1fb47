# Bug 2696: an old run that had lost spikes to parrots counted as safe

**Found** by a model that tested the fix of [bug 2574](2574-small-weights-cut-counts.md).

**How it showed.** With `target = ["E", "relay"]`, `resume` built on a run in which 0.10.0 had lost 29 spikes, and said nothing.

**Cause.** The check asked only for the population of a projection's first target.

**Fix.** It asks for every population that the projection reaches. In a script's run any parrot counts, since the script may have connected it later.

**Test.** `it_is_named_too_if_the_parrots_are_not_the_first_targets` in `tests/cli/releases/test_cut_counts.py`.

# Bug 1760: a NESTML rule's lower bound was taken for its upper one

**Found by.** A tester, reading `Rule::bound_of`. No release had it.

**How it showed.** With `w = max(Wmin, ...)`, a `Wmin` of 1 and no upper bound, a normalization to a mean of 20 set all 500 weights to 1. With a `Wmin` of 0 it was right. The histogram and the share at `Wmax` took the same wrong bound, and a rule with both bounds lost its lower one in a round.

**Cause.** The largest number at which a handler held the weight stood for `Wmax`, whichever way it held it.

**Fix.** `CompiledRule::range` has both ends. An end is open unless `min`, `max` or a comparison holds the weight from that side.

**Test.** `NestmlSynapse.ALowerBoundIsNoUpperOne`, and `test_a_normalization_takes_no_lower_bound_for_an_upper_one` in `tests/cli/models/test_nestml.py`.

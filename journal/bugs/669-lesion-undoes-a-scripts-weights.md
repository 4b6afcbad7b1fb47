# Bug 669: a lesion of one pair undid the weights that a script had set for all others

**Found** by a model that had not written the code, in its test of the fixes for scripts. 0.7.1 has it too.

**How it showed.** A script connected with weight 0 and later set 25. A branch whose `gain.set` cut one pair had 0 for all.

**Cause.** The script's weights were the projection's `gain.set`, which the branch replaced.

**Fix and test.** Those of [bug 668](668-gain-spares-a-scripts-weights.md).
A branch of an earlier release whose gain replaced a script's is refused until it is accepted, unless its gain is 0. That is tested in `tests/launch/earlier_weights_test.cpp`.

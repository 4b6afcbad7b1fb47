# Bug 668: a branch's `gain=0` spared the static weights that a script had set

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts. The fix of bug 540 had caused it.

**How it showed.** A script set nine weights by a list after a `Simulate`. A branch of its kept run with `gain=0` left eight of them as they were.

**Cause.** A script's weights reach the program as a gain, and a branch took that for one that the user had written. A new factor kept its `set`, to which no factor applies.
A factor of the script's was replaced, so `gain=0.5` halved the initial weights, and not the present ones.

**Fix.** The model that is made from a log has the script's gain as a third part, `gain.script`. The branch's factor and `set` act on its result. The log is as before, so this holds for kept runs of earlier releases too.
A mark on the script's entries of `set` was weighed. It would have left the script's factor replaceable, and `gain=0` without effect after a script that had first set all weights to 0.

**Test.** `tests/python/test_nest_branches.py`: `a_gain_and_a_lesion_act_on_the_weights_that_the_script_left`.

# Bug 2955: a spike of weight 0 does not clip a variable

**Open.** **Found** by a model that tested the fix of [bug 2824](2824-a-variable-beyond-its-bound-gets-a-steps-spikes-as-one.md), and had not written it.

**How it shows.** With `x = max(0, x + get_weight(spikes, t))` and an `x` of −5, a spike of weight 0 leaves −5. By the text it gives 0.

**Cause.** A neuron gets only each step's sums of weights, in which such a spike does not show.

**Fix.** None has been built. To count spikes needs a further sum in each delivery. To stop whenever the variable is beyond its bound would also stop models whose results are right.

**Test.** `test_a_spike_of_weight_0_meets_the_bound` in `tests/cli/models/test_nestml_files.py` is a strict expected failure.

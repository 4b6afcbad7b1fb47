# Bug 2824: a variable that is beyond its bound gets a step's spikes as one

**Open.**

**Found by.** A model that tested 0.10.0 and had not written it, as a lead.

**How it shows.** With `x = max(0, x + get_weight(spikes, t))` and an `x` of −5, two spikes of weight 1 in one step leave 0. By the text, the first lifts `x` to 0 and the second to 1.

**Cause.** A neuron gets only each step's sums of positive and of negative weights. One pass with the sum equals one pass for each spike only while the variable is within its bounds. With weights of both signs at a bound, the text's result also depends on the spikes' order, which it leaves open.

**What was considered.** The sum does not show the first weight, so no formula mends it. Stopping the run whenever a spike finds the variable beyond its bound would also stop single spikes, which are right. Refusing the bound would take back a form that the manual lists. None of these was built.

**Test.** `test_each_spike_of_a_step_meets_the_bound`, as an expected failure.

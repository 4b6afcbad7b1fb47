# Bug 2824: a variable that is beyond its bound gets a step's spikes as one

**Found by.** A model that tested 0.10.0 and had not written it, as a lead.

**How it showed.** With `x = max(0, x + get_weight(spikes, t))` and an `x` of −5, two spikes of weight 1 in one step left 0. By the text, the first lifts `x` to 0 and the second to 1.

**Cause.** A neuron gets only each step's sums of positive and of negative weights. One pass with the sum equals one pass for each spike only while the variable is within its bounds. With weights of both signs at a bound, the text's result also depends on the spikes' order, which it leaves open.

**Fix.** The run stops, and names the variable and its line, if a step's spikes move it towards a bound that it lies beyond. In every other case the sum gives the text's result. Earlier runs with such a bound must be accepted.

The sum does not show the first weight, so no formula gives the result. Nor does it show the number of spikes, so a single spike stops the run too, although its result was right. Counting them would need a further sum in each delivery.
Refusing the bound altogether would have taken back NESTML 9's `izhikevich_neuron`.

**Test.** `test_spikes_meet_a_bound_as_if_one_by_one_or_the_run_stops`, and `test_mistakes_of_0_11.py`.

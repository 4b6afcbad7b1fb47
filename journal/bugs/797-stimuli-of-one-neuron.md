# Bug 797: many stimuli onto one neuron passed the judgement of extreme conductances

**Found by.** A model that had not written the code, testing the fixes of kept runs and models.

**How it showed.** Such a run of 0.7.1 resumed unasked, and V differed by 0.00002 mV.

**Cause.** The fix of [bug 731](731-relayed-conductances.md) spread partial stimuli evenly over the population.

**Fix.** The input is added up neuron by neuron, and the largest sum counts.

**Test.** `EarlierConductances.StimuliOfOneNeuronAddUp`.
With the fix taken out again, the test was seen to fail.

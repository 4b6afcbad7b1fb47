# Bug 285: `plan` spread a small readout over all processes

**Found by** a model that tested the engine of 0.5.0.

**How it showed.** For 20 million learning synapses onto 2 neurons, on 8 processes, it gave a peak of 70 MB. The run took 379.

**Cause.** Each process was taken to have its share of every projection. And a save holds one neuron's learned weights three times, which was not counted.

**Fix.** Projections with fewer than 20 targets a process are dealt out by the real placement, and the plan is of the process with the most synapses.
Rounding each projection's share up would have put thousands of small ones on one process. The longest list of weights is counted. The plan is now 393 MB.

**Test.** `test_the_plan_is_of_the_process_that_has_a_small_readout`.

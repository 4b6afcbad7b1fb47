# Bug 2721: the plan leaves out a replay's tables

**Found** while mending [bug 2620](2620-a-recovery-took-memory-for-the-whole-network.md), of which it is the rest. Earlier releases have it too.

**How it shows.** 100,000 neurons with 40 learning synapses each were planned with 238 MB. The run took 280 MB, and its `resume` from a brief checkpoint 304 MB. With the triplet rule, fewer synapses and higher rates, a `resume` can take twice the plan.
The excess goes by the process's own neurons, and not by the whole network or the run's age. Beside thousands of learning synapses for each neuron, it is about 1%.

**Cause.** `ReplayTargets` has 27 bytes for each spike of a target, or 45 with the triplet rule. It holds those of the turn, which are up to about 24, and those of the two horizons before it. `sim::plan` has no term for them.

**Tried.** The replay now shares the engine's history, and has no tables for neurons onto which nothing learns, which took that `resume` from 357 to 304 MB. Shorter turns would need more passes over the rows. What is left is a term in the plan, which need not be added to that for saving.

**Fix.** None yet.

**Test.** `test_the_plan_holds_for_a_replay_of_few_synapses_onto_busy_neurons` in `tests/cli/planning/test_growth.py` is an expected failure.

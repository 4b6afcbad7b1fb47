# Bug 2721: the plan leaves out a replay's tables

**Found** while mending [bug 2620](2620-a-recovery-took-memory-for-the-whole-network.md), of which it is the rest. 0.11.0 and earlier releases have it.

**How it showed.** 100,000 neurons with 40 learning synapses each were planned with 238 MB. The run took 280 MB, and its `resume` from a brief checkpoint 304 MB. With the triplet rule, fewer synapses and higher rates, a `resume` can take twice the plan.
The excess goes by the process's own neurons, and not by the whole network or the run's age. Beside thousands of learning synapses for each neuron, it is about 1%.

**Cause.** `ReplayTargets` had 27 bytes for each spike of a target, or 45 with the triplet rule. It held those of the turn, which are up to about 24, and those of the two horizons before it. `sim::plan` had no term for them.

**Fix.** The plan now has a term for the targets' gaps, their longer histories, and two turns' spikes of the sources that a process hears. A process never saves and replays at once, so only the larger of the two counts. With hundreds of learning synapses for each neuron that is the save's, and the plan is as before.
A gap has also shrunk to 16 bytes, or 24 with the triplet rule: see [a faster replay](../a-faster-replay.md).

**Test.** `test_the_plan_holds_for_a_replay_of_few_synapses_onto_busy_neurons` in `tests/cli/planning/test_growth.py`.

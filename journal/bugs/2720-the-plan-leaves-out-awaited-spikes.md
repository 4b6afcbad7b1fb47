# Bug 2720: the plan leaves out the spikes that synapses of silent sources wait for

**Found** while mending [bug 2619](2619-silent-sources-made-the-state-grow.md), of which it is the rest. Earlier releases have it too, without a bound.

**How it shows.** 1,000 sources at 0.02 Hz each reach 100 targets at 100 Hz, which have 100 learning synapses each. After a minute, the neurons take several times the planned memory. Checkpoints grow likewise.
The excess stops growing once the run is older than the sources' silences. It is at most the target's rate times 28 `tau_plus` spikes for each synapse of a silent source.

**Cause.** `plan` knows one mean rate, and assumes that a neuron keeps its spikes of 2 s. How many it must keep depends on how many of its sources are silent, and since when.

**Tried.** [The design](../silent-sources.md) shows why these spikes cannot be dropped without changing the weights. Planning for the bound would give a long run at 10 Hz about 25 bytes more for each learning synapse,
which triples the plan of a network with even rates, and the memory check would refuse such runs. What is left to try is a plan that is told the spread of the rates.

**Fix.** None yet.

**Test.** `test_the_plan_holds_for_busy_targets_of_silent_sources` in `tests/cli/planning/test_growth.py` is an expected failure.

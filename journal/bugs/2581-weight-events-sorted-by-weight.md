# Bug 2581: a `weight_recorder` sorted one step's events by their weights

**Found** by a model that tested 0.10.0.

**How it showed.** A parrot fired three times in a step. NEST recorded 44.85, 40.23 and 36.09, and spikemux the reverse, so a depressing synapse seemed to grow.

**Cause.** The order of a pair's synapses depends on the layout, so `move_to_samples` sorted all of a pair's events by their bits.

**Fix.** It numbers each synapse's events of a step, and sorts by that number first. Only the synapses of one pair and spike still go by weight, so a run whose senders never fire twice in a step keeps its samples.
A stored run is doubtful if a recorder watches parrots or `aeif` neurons.

**Tests.** `tests/cli/results/test_weight_events.py` and `tests/cli/releases/test_sorted_events.py`.

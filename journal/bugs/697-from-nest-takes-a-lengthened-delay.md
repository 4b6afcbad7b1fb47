# Bug 697: `from_nest` takes a learning delay that was lengthened after `Connect`

**Found** in 0.7.1 as a lead of a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** With a delay set from 1 to 40 ms, NEST 3.11 learned a weight of 1.13, and its spikes differed from the model's. If `Connect` has the 40 ms, NEST learns 0.58, and its spikes are the model's.

**Cause.** NEST forgets spikes that such a synapse still needs, as in [bug 367](367-lengthened-learning-delay.md). The model follows the learning rule.

**Fix.** None; the bug is open. The statuses of the kernel, the neurons, the connection and its defaults were the same in both networks, so `from_nest` has nothing to refuse by. A `min_delay` below all delays would be a hint only in some networks, and also where nothing is wrong.

**Test.** An expected failure in `tests/python/test_from_nest.py`, which needs NEST: `a_lengthened_learning_delay_gives_nests_spikes_or_is_refused`.

**Second reading.** A model that had not written this built both networks in NEST 3.11. Their statuses differed only in timers and memory, and after 500 ms their weights were 1.22 and 0.59. NEST's source gives the neuron's longest delay to no status.
So no exact refusal can go by statuses. That does not show that no fix is possible. `from_nest` could refuse every learning delay above `min_delay`, at the cost of many right networks, or try the network out in a forked copy of NEST. Neither was tried.

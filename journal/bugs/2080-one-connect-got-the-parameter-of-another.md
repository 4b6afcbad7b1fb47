# Bug 2080: one Connect got the parameter of another

**Found by.** A model that had written none of this code, with seeded scripts beside NEST. 15 of 137 differed. No release had it.

**How it showed.** After a `Simulate`, a script set a list of values, such as one `U` for each connection. If several `Connect`s joined the same neurons, and the list had one value for each of those `Connect`s, all their synapses were simulated with the last value.
Reading the parameter gave the right values.

**Cause.** A value for a whole `Connect` becomes a block of sources and targets, which the program applies to all synapses of the type within it. The script allowed that if the same call also set all other `Connect`s there, whatever their values.

**Fix.** `TypeValues._holds_for_all` demands the same value, for all their synapses within the block. Otherwise the synapses are listed.

**Test.** `test_a_list_gives_each_connect_between_the_same_neurons_its_own_value` in `tests/python/test_individual_synapses.py`.

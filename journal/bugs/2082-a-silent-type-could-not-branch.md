# Bug 2082: a run with a silent type could not be branched

**Found by.** A model that had written none of this code, with seeded model files. No release had it.

**How it showed.** `branch` stopped with "a neuron's pending input does not follow from the spikes and the weights". The origin had a learning type with `silent = true`, as a parrot's port 1 gives, and its last checkpoint was brief. `resume` worked.

**Cause.** A brief checkpoint stores pending input as a difference from what the spikes in flight would bring. The engine left silent types out of that. A branch works it out from the wiring, and counted them.

**Fix.** `RedrawnSynapses` leaves them out too.

**Test.** `test_a_silent_type_branches_from_a_brief_checkpoint_with_its_spikes_in_flight` in `tests/python/test_individual_synapses.py`.

# Bug 2083: a neuron's port 1 was taken for a parrot's

**Found by.** A model that had written none of this code, by reading it, and then beside NEST. No release had it.

**How it showed.** One `Connect` had an array of `receptor_type`s: 0 for parrots, and 1 for neurons with several ports. If its first target was a parrot, those neurons got no spikes.

**Cause.** `is_ignored` asked the first target whether port 1 is a parrot's, although that target had port 0.

**Fix.** It asks the first target that has port 1.

**Test.** `test_port_1_of_a_neuron_gets_its_spikes_although_the_connect_begins_with_a_parrot` in `tests/python/test_individual_synapses.py`.

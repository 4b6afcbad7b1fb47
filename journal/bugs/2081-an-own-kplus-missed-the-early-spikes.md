# Bug 2081: a synapse's own Kplus missed its target's early spikes

**Found by.** A model that had written none of this code, with seeded model files beside the reference. No release had it.

**How it showed.** A type had a `Kplus` of 0, and some of its synapses another by `[[synapse_values]]`. If their source was silent for a while at the start, its first spike potentiated them too little.

**Cause.** Neurons forget the spikes that no source's trace can still pair with. That went by the sources' traces alone, which were 0.

**Fix.** While a source of such a type has not fired, `trim_history` also keeps what the largest initial trace needs.

**Test.** `test_an_own_kplus_pairs_with_the_spikes_long_before_its_sources_first` in `tests/python/test_individual_synapses.py`.

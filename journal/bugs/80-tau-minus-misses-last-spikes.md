# Bug 80: a new `tau_minus` missed the last `min_delay`'s spikes

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** A weight was 4.6731, where NEST has 4.9929.

**Cause.** NEST passes those spikes through their synapses only in the next `Simulate`. Only changes of synapses were
carried back to them.

**Fix.** `tau_minus` is carried back too. That alone is not NEST's result, since a target that fired in those steps has
added its spike to its trace with the old value. So a population takes `tau_minus_at_spikes`. The change now costs a
repetition of the simulation since the last one, if any synapse learns.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it.

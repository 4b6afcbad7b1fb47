# Bug 1701: a script took a `volume_transmitter` for a neuron

**Found by.** A model that tested the learning rules before their release, against NEST 3.11.

**How it showed.** `local_spike_counter` was 48 where NEST has 24, and `GetNodes({"element_type": "neuron"})` listed the transmitter. `GetDefaults` of a synapse model also lacked its transmitter and its `weight_recorder`.

**Cause.** The engine runs a transmitter as a parrot, which fires what it receives. A synapse model keeps its two nodes apart from its other defaults.

**Fix.** The count leaves transmitters out, their `element_type` is `other`, and `GetDefaults` gives the two nodes.

**Test.** `tests/python/test_learning_rules.py`: `test_a_script_sees_a_transmitter_and_a_weight_recorder_as_in_nest`.

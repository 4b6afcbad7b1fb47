# Bug 2583: `[[synapse_values]]` without a `receptor_type` reached only port 1

**Found** by a model that tested 0.10.0.

**How it showed.** The synapses onto port 2 kept their type's values, without a message.

**Cause.** No `receptor_type` and 1 both mean the first port to a projection, and the section was read in the same way.

**Fix.** Such a section means all ports, and a `turn` counts within each. Its digest is unchanged, so that a stored run still loads. That run is doubtful if the section covers a projection onto a further port.

**Tests.** `values_without_a_receptor_type_reach_every_port` in `tests/python/test_individual_synapses.py`, and `tests/cli/releases/test_missed_ports.py`.

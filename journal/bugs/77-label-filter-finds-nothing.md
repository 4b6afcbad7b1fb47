# Bug 77: the `synapse_label` filter found nothing once a `Connect` had two labels

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `GetConnections(synapse_label=2)` was empty.

**Cause.** A link was taken only if all its connections had the label.

**Fix.** The label selects connections, as the sources and targets do.

**Test.** `tests/data/pynest/defaults_and_delays.py`, beside what NEST prints for it.

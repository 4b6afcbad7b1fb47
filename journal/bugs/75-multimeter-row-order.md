# Bug 75: a multimeter's rows came in another order than NEST's

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `V_m[0::2]` was the other neuron.

**Cause.** Samples were sorted by id, like spikes.

**Fix.** Within a slice they go by the order of connection. Connecting a multimeter twice to one neuron is now an error,
as in NEST.

**Test.** `tests/data/pynest/recorders.py`, beside what NEST prints for it.

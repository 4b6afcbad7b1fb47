# Bug 87: equal `SynapseCollection`s compared as unequal

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `GetConnections() == GetConnections(neurons)` was false.

**Cause.** The class had no `__eq__`.

**Fix.** It compares the connections, in their order.

**Test.** `tests/data/pynest/defaults_and_delays.py`, beside what NEST prints for it.

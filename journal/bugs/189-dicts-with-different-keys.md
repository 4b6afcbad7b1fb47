# Bug 189: `set` with a dict for each connection failed if their keys differed

**Found by.** A model that tested the clients of 0.4.0 independently, as a lead.

**How it showed.** A plain `KeyError`.

**Cause.** Each key was looked up in every dict.

**Fix.** Each key is set for the connections that have it.

**Test.** `tests/data/pynest/defaults_and_delays.py`, beside what NEST prints for it.

# Bug 1705: a `volume_transmitter` took connections that NEST rejects

**Found by.** A model that tested the learning rules before their release, against NEST 3.11.

**How it showed.** A script could connect it to a target, drive it by a device, or reach it by a learning synapse or a random rule. NEST raises `IllegalConnection`.

**Cause.** The engine runs a transmitter as a parrot, and `Connect` checked it as one.

**Fix.** `Connect` raises a `NESTError`.

**Test.** `tests/python/test_nest_dopamine.py`: `test_a_transmitter_rejects_the_connections_that_nest_rejects`.

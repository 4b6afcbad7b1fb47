# Bug 2061: a volume transmitter is disconnected

**Found** before 0.10.0 by a model that had not written the code, with random scripts beside NEST 3.11. No release has it.

**How it shows.** `Disconnect` removed connections onto a `volume_transmitter`. NEST raises `InexistentConnection` and keeps them, so a script that catches the error got other weights.

**Cause.** The program simulates a transmitter as a neuron, so the refusal of devices missed it.

**Fix.** It is refused like any device.

**Test.** `test_a_volume_transmitter_keeps_its_connections_as_in_nest`.

# Bug 696: a recorder's connections came in another order than in NEST

**Found** in 0.7.1 as a lead of a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** `GetConnections(target=recorders)` listed all connections from generators first. NEST 3.11 goes recorder by recorder, with neurons before generators.

**Cause.** The order was derived from a network in which no generator is recorded. There, "from a device" and "onto a neuron" are the same.

**Fix.** The order goes by the target's kind, its id, and then the source's kind. NEST 3.10 was not at hand; its stored orders still hold.

**Test.** The last line of `tests/data/pynest/calls.txt`.

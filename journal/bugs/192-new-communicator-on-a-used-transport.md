# Bug 192: a new communicator took the last one's end for its own

**Found by.** It was a lead of the model that tested the library of 0.4.0.

**How it showed.** After `leave()`, a new `Communicator` on the same transport failed with "the other processes have
already left the run", if a peer still had its old one.

**Cause.** The old one answers every newcomer with its verdict, as it must for a restarted process.

**Fix.** The transport counts the communicators that have left, and the count goes into the run's id, so the two ignore
each other. The first one's id is unchanged.

**Test.** `UsedTransport.*` in `tests/protocol/used_transport_test.cpp`.

# Bug 97: a host's blocking MPI call deadlocked in a burst

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** A host that held `calls` for an `MPI_Allreduce` hung after a frame of over 2 MB, and under `run()`
with many samples on one rank.

**Cause.** The host shut the background task out while it waited for a peer, and the peer waited for that task: for
fragments that were held back, or for the record's collectives.

**Fix.** At `MPI_THREAD_MULTIPLE` the transport ignores the lock. Below, it says that it `can_be_shut_out()`, and three
things follow. Streams hold no fragment back, and the transport begins every send at once, so the host's own call moves
them. `run()` lets all processes wait for the last batch of the record before they hand on the next, so none waits for
the record alone. Such hosts' spike frames can queue behind 4 MB of a checkpoint or the record, and a slow disk holds
them up sooner. The built-in simulator is not affected.

**Test.** `embedding.own_mpi_calls.*.burst` and `*.samples`, at both levels.

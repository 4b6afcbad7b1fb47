# Bug 98: `MPI_Finalize` after `leave()` crashed

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** The guide's lines, followed by `MPI_Finalize()`, gave a segmentation fault.

**Cause.** The communicator's background task went on polling MPI until its destructor.

**Fix.** The transport hangs an attribute on `MPI_COMM_SELF`, which `MPI_Finalize` deletes first. That closes the
transport in order, and any later use is a `UsageError`. Below `MPI_THREAD_MULTIPLE`, `leave()` also stops the task.

**Test.** `embedding.own_mpi_calls.*.finalize`.

# Bug 594: `spikemux.run()` aborted under MPICH and `srun --mpi=pmi2`

**Found** in 0.7.1 by a model that had not written the code, in its test of cluster jobs.

**How it showed.** `MPI_Init_thread` failed with `Bad file descriptor`.

**Cause.** Those starters give each task a socket, named in `PMI_FD`, and `subprocess` closed it.

**Fix.** A simulation gets that descriptor, if this process has inherited it.

**Test.** `tests/python/test_program.py`: `a_run_gets_the_socket_to_its_mpi_starter`.

# Bug 823: a cut link hung every start of MPI on six nodes

**Found** by a model that had not written the code, testing the record under faults.

**How it showed.** With the link between ranks 1 and 4 down, ten attempts blamed nobody.

**Cause.** There were two. The roll call did not try the links of a butterfly whose ranks are first folded to a power of two. And a rank forgot whom it had missed once the first gathers had passed, although `MPI_Comm_dup` takes other links.

**Fix.** The roll call tries those links too, at up to log2 P more empty messages for each rank. That alone changed nothing under a real Slurm. Its result now stands until the transports are made. An MPI with yet other patterns can still hang unnamed.

**Test.** `an_end_of_a_link_that_is_cut_while_mpi_starts_is_left_out` in `tests/cli/jobs/test_job_faults.py`.

# Bug 593: with one node silent while MPI started, `job.sh` left out all the others

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** Three healthy nodes of four "failed twice". The job went on with only the silent one, and hung.

**Cause.** MPI's start names nobody, and the script blamed the first task to exit. A task that hangs is never the first.

**Fix.** Each rank states every second that it waits, and the script leaves out the nodes that it has not heard. See [the design](../facts-of-an-attempt.md). Real Slurm then showed a second case: a node whose fast network is down is heard, and all hang in the first collective call. So the ranks now call the roll with rank 0 first, which costs two empty messages each.

**Test.** `tests/cli/jobs/test_job_faults.py`: `only_the_node_that_is_silent_at_the_start_is_left_out`, `only_the_node_that_mpi_cannot_reach_is_left_out`, `a_full_disk_is_no_nodes_fault`.

# Bug 245: under MPICH's `mpirun` over TCP, a signal in the rendezvous stopped one rank only

**Found** by a model that tested the fixes of jobs.

**How it showed.** The others waited for it until `--timeout`.

**Cause.** The word that passes on a stop (bug 109) names its job, and no variable of that `mpirun` does.

**Fix.** The word names the address at which `mpirun` listens, from the command line of the proxy above the rank. Nothing else relies on that name.
If `mpirun` gets the same port again, a word that a killed rank never took can fail one start.

Ranks that cannot see their proxy, as in a container, know no name of their job. Their word has the time instead, and stops every rank that had
started by then.

**A late rank in a container,** which started only after the signal, still waited out `--timeout`, alone. Its arguments, variables and folder are those of
the first rank of the next job, which must not be stopped. Only the proxy knows the difference, and asking it begins MPI's protocol, which a task can do
only once: a later MPI program of the same script would fail. A program of five lines confirmed that with MPICH 4.0. The proxy answers `get_my_kvsname` with a name
of the job. Without a `finalize`, it then kills all tasks when the first exits. With one, the task's next command finds the connection closed.

So the late rank is not told, but ended. The rank that had the signal waits 2 s for all to take its word, and otherwise has `mpirun` abort the job with status 3, as for [bug 592](592-mpich-exits-with-0.md).
There is nothing to save yet. The cost is that the tasks' scripts end too. A container that closes `PMI_FD`, and so could not use MPI either, has no such way.

A rank of a plain `run` that starts after the others have left may be refused instead, as under `srun`: the folder holds a run by then.

**Test.** `tests/cli/jobs/test_job_starts.py`: `a_signal_at_the_rendezvous_stops_the_ranks_of_one_mpirun_of_mpich`,
`a_signal_at_the_rendezvous_stops_a_contained_rank_that_has_yet_to_start` and
`a_signal_at_the_rendezvous_stops_ranks_that_know_no_name_of_their_job`.

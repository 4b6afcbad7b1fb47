# Bug 245: under MPICH's `mpirun` over TCP, a signal in the rendezvous stopped one rank only

**Found** by a model that tested the fixes of jobs.

**How it showed.** The others waited for it until `--timeout`.

**Cause.** The word that passes on a stop (bug 109) names its job, and no variable of that `mpirun` does.

**Fix.** The word names the address at which `mpirun` listens, from the command line of the proxy above the rank. Nothing else relies on that name.
Two limits remain: ranks that cannot see their proxy, as in a container, still stop alone; and if `mpirun` gets the same port again, a word that a
killed rank never took can fail one start.

A rank of a plain `run` that starts after the others have left may be refused instead, as under `srun`: the folder holds a run by then.

**Test.** `tests/cli/test_job_starts.py`: `a_signal_at_the_rendezvous_stops_the_ranks_of_one_mpirun_of_mpich`.

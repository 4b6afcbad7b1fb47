# Bug 104: loading a large model counted as silence

**Found** by a model that tested 0.4.0 independently, in its test of jobs under MPI, Slurm and `--hosts`, and in that of the running
cluster.

**How it showed.** Rank 0 timed out on its own loading, a machine that had rejoined in time was evicted, and `status` named all ranks.

**Cause.** Nothing answered peers or refreshed the status while the model was read, and the timeout was checked before the messages that had
come.

**Fix.** A second thread turns the start's loop during the work (`Startup::while_busy`). No member starts its ranks before all have loaded,
unless some run already. The timeout counts only while a member is silent, and not this member's own pauses. A machine that loads is waited
for up to `--progress-timeout`. A launcher's number is now taken before the loading, which had counted as a late answer.

Under `srun` or `mpirun` over TCP, a rank checks the model before it has a note in the folder, so 0.5.0 still took it for one that had not started.
It now touches `rendezvous/` three times a second meanwhile. Those that wait there count their timeout from the last touch, up to `--progress-timeout`.
A rank that is really missing is named once no other reads.

A machine that rejoins a waiting run must still have loaded within the `--timeout` of the others' ranks. Otherwise they exit with 3, and a
`resume` on all machines goes on. With `--evict-after` they go on without it (bug 299).

**Test.** `tests/cli/machines/test_slow_starts.py`: `a_machine_that_loads_for_longer_than_the_timeout_is_waited_for`,
`a_machine_that_loads_is_not_evicted` and `a_signal_ends_all_while_one_loads`.
`tests/cli/jobs/test_job_starts.py`: `a_tcp_rank_that_checks_the_model_is_waited_for_while_it_lives`.

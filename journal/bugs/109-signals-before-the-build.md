# Bug 109: signals before the build were late, or stopped one rank only

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** SIGTERM did nothing while `run` read edge files. And under `srun` without MPI, a rank that got it in the rendezvous left alone, so
that the others waited out `--timeout`.

**Cause.** Signals were held from the first line on, and nobody looked at them until the members met. The rendezvous had no word for a stop.

**Fix.** A `Deputy` thread looks after a command until `Startup` or the ranks take over. It ends the process 1.5 s after a signal, which is safe
wherever a crash is. It only peeks, so a short start is seen through and stops in order. A rank that leaves so writes `rendezvous/stop`, with its
job's name and a byte for each rank: late ranks heed it too, and the next command of the same tasks does not. A launcher with `--hosts` tells
the others through its doorman (bug 211).

**Test.** `tests/cli/jobs/test_job_starts.py`: `a_signal_is_heard_while_a_lone_command_reads_the_model`,
`a_signal_at_the_rendezvous_stops_all_ranks_of_that_command` and `a_rank_that_is_stopped_before_it_has_a_folder_stops_the_others`.

# MPI ranks that differ in loading the model

Two faults beside bug 104, both under MPI. The first was a lead of a model that tested 0.4.0 independently; the second was found in reading.

**MPI ended with requests open.** The transport of the start was closed as each rank began to build. One that waited 5 s for a slower or paused rank
was abandoned with its requests, which MPI forbids at `MPI_Finalize`. Open MPI 4.1.4 bore it. Now all transports are closed at the end, after a
collective, so only a pause of 5 s within that last moment still abandons one.

**A rank that checked the model counted as silent.** `run` reads the model, and `resume` checks its copy, before a rank meets the others. One that
took `--timeout` longer than they ended the job, and `status` named it meanwhile. Under MPI the ranks now hold a `Muster` from the first moment: each
tells rank 0 four times a second that it lives. It costs one more communicator. Over TCP, ranks can find each other only through the folder, so there
this time still counts as a gap between their starts, as it does with `--hosts`.

**Tests.** `tests/cli/jobs/test_job_starts.py`: `mpi_ends_with_no_request_open_after_a_pause_at_the_start`,
`a_rank_that_checks_the_model_for_longer_than_the_timeout_is_waited_for`, `a_rank_that_is_paused_while_it_checks_the_model_is_named` and
`a_rank_that_never_finishes_loading_ends_the_job`. `a_rank_that_is_stuck_in_setup_under_mpirun` now expects the stuck rank itself to name the lock,
since it answers the others.

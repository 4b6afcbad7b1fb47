# Bug 221: the rendezvous timed out between short gaps

**Found** by a model that tested the fixes of jobs under Slurm.

**How it showed.** Under `srun` without MPI, ranks came 4 s apart with `--timeout 7`, and the early ones exited with 3.

**Cause.** Only rank 0 lists the notes, so only it saw arrivals and began its wait anew.

**Fix.** Every rank looks at the modification time of the notes' folder, which costs no listing.

**Test.** `tests/cli/jobs/test_job_starts.py`: `the_timeout_at_the_rendezvous_bounds_the_gaps_between_ranks`.

# Bug 1021: under MPI, a first node that hung in loading the model was never left out

**Found** in 0.8.1 by a model that had not written the code, in its test of Slurm jobs.

**How it showed.** Ten attempts in a row waited for rank 0 to load the model.

**Cause.** Rank 0 stated the wait for all, also if it waited for itself. The job script takes a rank that states a wait for healthy.

**Fix.** A rank that is still loading states no wait for those that load. Rank 0 tells the others that it is loading, and they state that they wait for it. That is one more byte, in protocol 9.

**Test.** `a_rank_that_never_finishes_loading_ends_the_job` in `tests/cli/jobs/test_job_starts.py` now checks the facts too.

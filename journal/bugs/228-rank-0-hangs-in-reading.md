# Bug 228: a rank 0 that hung in reading the model held an MPI job for good

**Found** by a model that tested the fixes of jobs.

**How it showed.** The job neither ended after `--progress-timeout` nor said what it waited for. 0.4.0 did not have it.

**Cause.** In `Muster`, only rank 0 counts the wait for busy ranks, and it began only once it was ready itself. Its deputy kept answering the others.

**Fix.** Rank 0 counts as soon as any rank is ready, and says for whom the job waits. While all ranks read, none waits for another, so no limit
applies, as for a lone command and in 0.4.0. `status` shows `building`, as it does for any rank that only takes longer.

**Test.** `tests/cli/jobs/test_job_starts.py`: `a_rank_that_never_finishes_loading_ends_the_job`.

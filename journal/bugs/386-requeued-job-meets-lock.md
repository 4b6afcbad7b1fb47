# Bug 386: a requeued job ended because a task of its last attempt held the lock

**Found by.** A model's reading of the cluster's code, repeated with a paused task and Slurm's variables.

**How it showed.** All tasks exited with 2 after two seconds. The job had saved nothing new, so it was not requeued again.

**Cause.** A lost node keeps its locks until the file server gives up on it, which may be after Slurm has started the job again.

**Fix.** With `SLURM_RESTART_COUNT` above 0, a command waits for the lock for up to `--timeout`, says so, and then exits with 3. Others are refused at once, as before.
No network file system was tried.

**Test.** `test_a_requeued_job_waits_for_a_task_of_its_last_attempt` in `tests/cli/jobs/test_job_starts.py`.

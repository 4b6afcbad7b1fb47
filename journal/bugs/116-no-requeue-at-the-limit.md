# Bug 116: `job.sh` did not requeue after a fault near the time limit

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** A rank froze less than `--timeout` before the limit. The job ended as `TIMEOUT`, and the chain of jobs with it, although new steps
were saved.

**Cause.** The warning waits for the missing rank, and at the limit SIGTERM ended the script before it came to `scontrol requeue`.

**Fix.** The script traps SIGTERM and requeues at once, since the step may outlast it. `scancel` sends the same signal, so it asks Slurm for the
reason.

**Test.** `tests/cli/jobs/test_job_script.py`: `a_job_that_hangs_at_its_limit_is_requeued`, with stand-ins for Slurm's commands. Slurm 22.05 itself was
tried as well.

# Bug 175: `job.sh` requeued a whole array, and cancelled jobs

**Found** by a model that tested the running cluster.

**How it showed.** When the last element of a job array got its warning, all elements went back into the queue, running and cancelled ones too. And a
job that was cancelled while Slurm ended its step after a rank's death came back.

**Cause.** The last element's `SLURM_JOB_ID` is the array's. And `scontrol requeue` also takes a job that has ended, whose script may not have got its
SIGTERM yet.

**Fix.** An element is named as `ARRAY_TASK`. The script requeues only if Slurm says that the job is running, or has met its time limit. A `scancel`
in the milliseconds between that answer and the requeue is still undone: Slurm has no conditional requeue.

**Test.** `tests/cli/jobs/test_job_script.py`: `a_warned_job_requeues_only_itself` and `a_cancelled_job_stays_cancelled`.

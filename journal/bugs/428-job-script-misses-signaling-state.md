# Bug 428: `job.sh` did not requeue a job that Slurm showed as `SIGNALING`

**Found by** a model that tested jobs on a real Slurm of three nodes.

**How it showed.** One node's `slurmd` was paused or restarting when the time limit's warning went out. The ranks saved and exited with 3, but the job ended as failed, and the chain of jobs stopped. Nothing was lost.

**Cause.** Slurm shows a warned job as `SIGNALING` until every node has answered, and the script took every state but `RUNNING` for a cancellation.

**Fix.** It accepts each state of a job that has started and has not been ended. On that Slurm, both cases now requeue, and a job that is cancelled while `SIGNALING` shows as `COMPLETING` and stays cancelled.

**Test.** `tests/cli/jobs/test_job_script.py`: `test_a_warned_job_is_requeued_whatever_else_slurm_is_doing_with_it`.

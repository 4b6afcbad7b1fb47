# Bug 1281: a script that outlived a requeue took the new job for its own

**Found** by a model that had not written the code, in its test of the fix of [bug 1222](1222-a-dead-first-node-leaves-the-job-idle.md) on Slurm 22.05. 0.8.1 has it too, after a requeue by hand.

**How it showed.** The first node froze, and the job was requeued and started on other nodes. When the node woke, its old script requeued the healthy job, or started steps in it, unless Slurm killed the script first.

**Cause.** A requeued job keeps its number, and the script asked `squeue` only for the state of that number.

**Fix.** After each such answer, the script asks for the job's `RestartCnt`. If that is above its own `SLURM_RESTART_COUNT`, it neither goes on nor requeues. That costs one more call of `squeue` after a fault or a stop.
Comparing the batch host was rejected: the new job may have the same one, and outside `sbatch` that field names the submitting host, so a healthy script would stop.

**What the check misses.** Only a higher count stops the script, so that a doubt never stops a healthy job. It acts as before if the second call fails just after the first has succeeded,
or if the job has inherited a count from a requeued job that submitted it.

**Test.** `a_script_that_has_outlived_a_requeue_leaves_the_job_alone` in `tests/cli/jobs/test_job_script.py`.

**Tried on Slurm 22.05.** The woken script left the new job alone in two runs of two. In one, the new job restarted its step once more by itself.
The old `srun` may have ended that step, since step numbers begin anew after a requeue. This was not traced.

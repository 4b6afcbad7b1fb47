# Bug 1285: a cut of the first node ended the job without a requeue

**Found** by a model that had not written the code, in its test of the fix of [bug 1222](1222-a-dead-first-node-leaves-the-job-idle.md) on Slurm 22.05. 0.8.1 has it too.

**How it showed.** With `MessageTimeout=3` and `TCPTimeout=1`, the first node was cut off for 146 s. The job ended as `FAILED`. With Slurm's default timeouts it survived a cut of 280 s.

**Cause.** The script gave up on `squeue` after five calls and 15 s of pauses, so its patience depended on how slowly a call failed. Slurm had not yet set the node down, so the watchers saw nothing wrong.

**Fix.** The pauses now add up to 315 s, which is more than the default `SlurmdTimeout`. After a longer cut, Slurm has taken the node from the job, and a watcher requeues it.
A script that has got SIGTERM keeps the short wait. The script still does nothing without an answer, so a cancelled job stays cancelled.

**Cost.** If `squeue` never answers, a job whose step has failed holds its nodes for ten more minutes: five before it gives up going on, and five before it gives up the requeue.
An endless wait would hold them until the time limit. So where `SlurmdTimeout` is above ten minutes, a cut that lasts between the two still ends the job.

**Test.** `the_script_waits_for_squeue_as_long_as_slurm_waits_for_a_node` in `tests/cli/jobs/test_job_script.py`.

**Tried on Slurm 22.05.** With those short timeouts, the run went on in the same job after a cut of 160 s.

# Bug 1230: a job that loses its first node, and ends before a watcher looks, is not requeued

**Open.** Found by the model that fixed [bug 1222](1222-a-dead-first-node-leaves-the-job-idle.md), on Slurm 22.05. It is older than that fix.

**How it shows.** The job ends without a requeue, and the run keeps its last save. Repeating `sbatch` continues it.

- An administrator sets the first node down while it still works. Slurm kills the script, the node reports that, and the job is `FAILED` at once.
- The first node dies so late that the time limit comes before Slurm has set it down and a watcher has looked.

**Cause.** A watcher acts only on a live job from which Slurm has taken the script's node.

**Why it is open.** A watcher could act on the SIGTERM that ends its step. But the job is `COMPLETING` by then, as a cancelled one is, and `squeue` lists only the nodes that are still completing.
At the time limit, the watcher knows neither whether the script lives nor whether the job has saved. A guess would requeue jobs that must stay ended, as in [bug 175](175-job-script-requeues-too-much.md), so this was not built.

A second job with `--dependency=afternotok` was weighed too. It would also start after a real failure, and would have to tell these apart from accounting that not every centre keeps. It would take a place in the user's queue as well.

**Test.** `a_job_whose_first_node_is_set_down_while_it_works_is_requeued` in `tests/promises/slurm_jobs.py` is an expected failure. It needs a real Slurm.

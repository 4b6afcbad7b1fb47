# Bug 1222: a job whose first node died was not requeued

**Found** in 0.8.1's script by a model that had not written the code, in its test of the operator's tools on Slurm 22.05.

**How it showed.** Slurm set the node down, and the job stayed `RUNNING` on the others, with nothing to do. The manual said that Slurm itself would requeue it.

**Cause.** The script needs `--no-kill` to [go on without a node](../slurm-goes-on.md). With it, Slurm's `kill_running_job_by_node_name` only takes a failed node from the job, unless it is the last one.
It makes no exception for the node of the batch script. Slurm's current source has the same rule.

**Fix.** Before each attempt, the script sees to it that the first and the last of the other usable nodes run a `watcher` step. Such a step outlives its `srun`.
Every 30 s it asks `squeue`, and requeues the job if that is live and its batch host is not among its nodes. A watcher keeps no state, so one that was cut off cannot requeue the job's healthy successor.

| Rejected | Why |
| --- | --- |
| No `--no-kill` | Each dead node would cost a wait in the queue. |
| `strigger` | Only Slurm's own user may set triggers, unless that is root. |
| A second job that depends on the first | The first does not end before its time limit. |
| One step on all nodes | It would depend on every node at its start, and all of them would ask the controller. |

**Cost.** Two more steps in each job, which Slurm ends with it, and four calls of `squeue` a minute. The ranks' first step is no longer number 0.

**Tried on Slurm 22.05.** With `SlurmdTimeout=10`, the run went on 45 to 48 s after the first node had lost power: with `--mem-per-cpu` under PMIx, as an array's element, and with one spare as the only other node.
It also went on, after one requeue, when the first node rebooted, when it was cut off until after the requeue, and when both watchers' nodes had died before it.
A dead second node cost no requeue, and a job that was cancelled after its first node's death stayed cancelled. [Bug 1230](1230-a-job-ends-before-its-watchers-look.md) remains.

**Tests.** `another_node_requeues_a_job_that_has_lost_its_scripts_node` and `a_watcher_whose_node_is_left_out_is_replaced` in `tests/cli/jobs/test_job_script.py`.
On a real Slurm, `a_job_whose_first_node_dies_is_requeued` in `tests/promises/slurm_jobs.py`.

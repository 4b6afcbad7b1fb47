# Going on inside a Slurm job

**Problem.** Under Slurm nothing evicts a machine. A lost node ended the job after `--timeout`, 300 s, and the run then waited in the queue, which can take hours.

**Choice.** The job script loops over `srun`, and the program has no new protocol. A checkpoint loads on any layout, so a shorter node list is all that it takes.

## Who says which node to leave out

| Source | Verdict |
| --- | --- |
| Slurm's state of the node | Right, but late: `SlurmdTimeout` is 300 s by default. It is used when it is there. |
| `waiting_for` of `status`, polled | Not built. It reads a file for each rank from a shared file system, for the whole job. |
| The ranks' last status files | Not built. If a step fails to start, they are of the step before, whose ranks lay on other nodes. |
| The step's own messages | Chosen. They are of this step, and only `srun` knows which task failed first. A test feeds real ranks' words to the script. |

The script now reads [facts that the ranks state](facts-of-an-attempt.md), in place of their messages and of these two first rules.
The folder alone says whether the run has finished or was stopped. A rank that misses most of the others is not believed: it is cut off itself, as when only its node's fast network fails.

## What real Slurm showed

Slurm 22.05, four nodes in network namespaces, a small model, on a busy machine. Seconds from the fault to the next save:

| Fault | Before | After | Change |
| --- | ---: | ---: | --- |
| A killed rank | 11.2 to 11.6 | 2.4 to 2.8 | `--kill-on-bad-exit` sends SIGTERM, and the ranks then wait 8 s for the dead one, in order to save. The script now has `srun` kill them. |
| A dead spare, after Slurm took a node | 7.6 | 4.1 to 5.0 | A node on which no task can start is left out at once, and not at its second failure. |
| A node is cut off, under MPI | 61.5 | 35 | The lonely rank stood in `MPI_Abort` for 30 s with the folder's lock. It now exits after 3 s. |

- `srun` waits for a dead node's tasks, so the script kills it. The step then still holds its cores, and the next one needs `--overlap`.
- A trap that runs during `IFS= read` sees the empty `IFS`, which broke the requeue at the time limit. My first guess, that traps wait for `read`, was wrong.

**Left open.** The script's own node is a single point of failure, which costs a requeue, and [other nodes must ask for that](bugs/1222-a-dead-first-node-leaves-the-job-idle.md). A network file system's lease was not tried.

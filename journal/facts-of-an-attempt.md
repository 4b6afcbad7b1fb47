# The ranks state the facts of an attempt

**Problem.** The [job script](slurm-goes-on.md) guessed what had happened from exit statuses, words in the log and the folder's state. Testers with a real Slurm found six bugs in that
(593, 604 to 607 and 612). Its worst guess was that the first task to exit is to blame: a task that hangs never is the first.

## Where the facts go

| Way | Verdict |
| --- | --- |
| More patterns for the log | Not built. Bug 605 was a missing pattern, and MPI's start has no words that name a rank. |
| A file for each rank and attempt | Not built. It fails with the full or hung disk that it is to tell of, and a refused job must leave the folder alone. |
| One last word from each rank | Not built. `MPI_Abort` kills healthy ranks before they speak, and the first to give up may be the one that is cut off. |
| Lines on standard error, also while a rank waits | Chosen. They are of this attempt, and travel on Slurm's network. A rank that does not wait writes four or five in its life. |

[The manual](../docs/operators/slurm.md#what-the-processes-tell-the-script) has the format. Only `srun` can tell of a killed task or a lost node, so two patterns for its words remain.

## What counts as evidence

Only the first cause of an attempt's end counts, with the waits of the 4 s before it.

| First cause | Who is left out |
| --- | --- |
| A timeout, and an awaited rank was not heard | Its node. If the rank had stated a failure of its own, only at the second time, and never if that was a full disk. |
| A timeout, and all awaited ranks wait for others | The node that most others miss, and so on until none is missed. That clears the far ends of its failed links. Nobody if no two nodes reach each other. |
| A task died without a word, or ended with status 1 | Its node, at the second time. |
| A task exited before it began, while another began | Its node. |
| Any other error, such as a full disk | Nobody. |

A link has failed only if its two ends miss each other, since bystanders name both ends too.

A timeout is in doubt if a fault of all may explain it: the script heard no node but its own, a silent rank's lines came late, all missed all earlier in the wait, or the disk hangs for the script too.
The node then goes only if the next attempt blames it again and saves nothing. To demand that of every timeout was not built: it would double the cost of the commonest fault, one dead node.

The old rule, that a rank which misses most others is cut off itself, is gone: it did not believe the one healthy node beside two paused ones.

## The order of the lines

`srun` learns of an exit by another way than it gets the task's output, so its line can overtake all of that task's facts. The script first judged each line as it came, and took a crash back
if the task's `ended` followed. But it had by then ended the step, and so destroyed the evidence (bugs 890 and 891).

| Way | Verdict |
| --- | --- |
| Take more back | Not built. An ended step cannot be taken back. |
| Hold an exit line for some seconds | Not built. It only makes the race rarer. |
| Collect while the step runs, and judge afterwards | Chosen. |

The script ends a step if a rank has timed out, a node is lost, all tasks are gone, or a task has exited once the ranks have met or are to stop. No later line can make one of these false.
`find_cause` then goes through the tasks in the order in which they went, with all that each has stated. Early failures count as a refusal of the run only if all of them are refusals.

**Cost.** A task that cannot be executed, or dies before the ranks have met, now costs the timeout of 30 s in place of 2 s, unless the starter ends the step itself.
The order between different tasks still counts, since nothing else tells a task that was killed first from one that `MPI_Abort` has killed.

## What the tests showed

- My first rule called an attempt refused only when every rank had said so. Open MPI's `mpirun` kills the others at the first exit, so a wrong option was tried again. An early failure now counts if the step ends before anyone has given up on it.
- With a node's fast network down, Open MPI started, and all ranks hung in the first collective call. Four attempts blamed nobody. A roll call with rank 0 now names the node in the first.
- Open MPI 4.1 under Slurm's PMIx now and then crashes inside `MPI_Init_thread`: once in 132 plain starts. Its TCP component calls a null pointer from `opal_progress`. The script tries again, and counts a crash of that node. The cause within Open MPI was not found.

**Left open.** If every rank hangs, nobody gives up, and the job waits until its limit. MPI's start names only a cut on a link that the roll call tries.
A rank does not state which ranks it misses at first hand, so several cut links at once may cost more nodes than needed. Two separate cuts among four nodes cost two, as they must. Other shapes were not tried.

# What kept a run from starting on a cluster

## A shell or a task

A shell from `srun --pty` has a task's variables, and so has all that it starts. Release 0.2.1 told it by
`SLURM_PTY_PORT`, but a step started from that shell inherits the variable too. Now a process is no rank if it is not the
task itself (`SLURM_TASK_PID`) and that task reads from a terminal. Checked with Slurm 22.05 on one node: a lone command,
a step without MPI and one with PMIx through a wrapper script, all from one such shell. `srun --pty wrapper.sh` with several
tasks is still taken for a shell on task 0.

## Open MPI and UCX

Before 4.1.7 and 5.0.4, Open MPI tells UCX of one thread when it is asked for `MPI_THREAD_SERIALIZED`.

| Option | |
| --- | --- |
| Always ask for `MPI_THREAD_MULTIPLE` | Open MPI then does without a UCX that was built without thread support, also in mended versions. |
| Make all calls on one thread | Every frame would wait for a hand-over between threads. |
| Ask for it in the affected versions (chosen) | A host that asked for less is refused, but only if UCX is loaded. |

There was no InfiniBand to see the corruption on, or to time the higher level.

## Files at the start

Each rank read every rank's status file to learn who shares its cores, and without MPI every rank's note too. The first
mend read only the status files of the rank's own machine, which is still quadratic there. Now a digest of the cores travels
with the notes, which rank 0 alone reads, or in one MPI gather.

## Locks that stay on a node

The first rank on each node then takes itself for the only one. Mount options show this for Lustre and NFS but not for
BeeGFS, and a job's id is not known under every starter. So the rank that is found alone keeps changing a file until all have
come. A second one that is found alone and sees it change has proof, without clocks. The test gives the second rank
another lock file; no such file system was at hand.

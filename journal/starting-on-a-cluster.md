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

## A thousand machines

With 4,000 processes on 1,000 one-core machines, the time outside the simulation was 18, 23 and 33 s with 0.3.0, and 18, 29, 34, 69 and 136 s
with commit `657d158`. Nearly all of it passed while the first machine waited for the others to start; the build and the start of the simulation took 2 to 7 s.
That machine's load reached 53, and in the two slow starts the cluster's own tunnels to it were reported as late or silent. Every launcher calls it, and the
script that watched the series ran there too. Whether the product or the network was the cause was not found out.

The last of these runs was to lose a machine after its first save. The watcher gave up during the slow start, and the power was cut then, before any step.
The machine came back with an empty disk, and the record was the reference's. So a recovery from a checkpoint has been seen on 1,000 machines only with 0.2.0.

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
script that watched the series ran there too.
The next section has the likely cause.

The last of these runs was to lose a machine after its first save. The watcher gave up during the slow start, and the power was cut then, before any step.
The machine came back with an empty disk, and the record was the reference's. So a recovery from a checkpoint has been seen on 1,000 machines only with 0.2.0.

## Launchers that all called each other

The start was repeated on one computer, in a network namespace with names in `/etc/hosts`. The first machine had one core, and the others came in random order
within 5 s. Counts end when the first machine starts its ranks. 0.3.0 and `22a1930` did the same work, as their code there differs only in names:

| Machines | First machine's CPU seconds: 0.3.0, `22a1930` | Its most threads | Dials of all | Pairs of machines in contact |
| ---: | ---: | ---: | ---: | ---: |
| 100 | 0.35, 0.37 | 2, 7 | 2,523, 2,513 | 224, 197 |
| 250 | 0.90, 0.92 | 48, 58 | 6,536, 6,526 | 497, 497 |
| 500 | 1.62, 1.67 | 49, 60 | 10,358, 10,363 | 997, 997 |
| 1,000, of which 500 came | 2.52, 2.56 | 72, 75 | 18,429, 18,466 | 1,492, 1,493 |

So the leader's work is about linear, and takes half a core at 1,000. Its threads look up the names of absent machines, once a second each, which would explain a load of 53.

Both versions had a trap, though. A launcher that heard no lower one called 2, 8, 32, 128, 512 and all machines, a quarter of a second apart. On that cluster the
first packet between two machines can take seconds, the more so the more of them begin at once. So one late answer brings calls that make others late, which
would explain starts of 18 s and of 136 s with one program. A preloaded library imitated this, by failing each pair's connections for their first 2 s:

| Pairs in contact | 100 machines | 200 | 400, three runs | Dials at 400, after the 2 s | First machine's CPU seconds at 400 |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.3.0 | 3,302 | 13,514 | 44,201 to 46,108 | 96,000 to 114,000 | 1.7 to 2.0 |
| `22a1930` | 3,338 | 13,458 | 44,624 to 46,317 | 103,000 to 109,000 | 1.8 to 2.1 |
| **Beyond 32, a sixteenth more in each step while nobody is heard** | 2,520 | 5,806 | 12,748 to 12,805 | 2,400 | 0.9 |

- A launcher whose ranks run searches as before, since an eviction must not come later. So does any among up to 32 machines.
- A fixed step would keep the calls fewer still, but take a minute to get past 500 dead machines. This rule takes 12 s, and a network that stays silent for 15 s still gets all calls.
- The imitation has no congestion, so it shows the calls and not their harm. With 5 s for a first contact, 100 machines even finished later, after 16 s against 6, since the
  needless calls had opened the paths that the ranks then used. With 2 s the times were equal. The change has not run on a large cluster.

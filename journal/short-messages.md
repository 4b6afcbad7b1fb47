# Messages that do not grow with the machines

## The problem

The traffic of a wait grew as M^1.8 with the number of machines M. Each probe held two bytes for every rank, each message of a join eight for every machine, and each
message of a launcher a dozen bit sets. In a shared folder, every launcher also listed the folder five times, and every rank wrote its status nine times a second.

## Signs of life

| Option | Verdict |
| --- | --- |
| Send only the signs that changed | Not built. Ages change by a tick at every hop, so nearly all do. |
| Merge any ranks with similar signs | Not built. A merged sign is the oldest, and groups that overlap would age each other without end. |
| **Merge the ranks whose data come in one message of a collective** | Chosen. Those groups are nested. |

## The roll call

All processes mostly know the same launchers. They compare the digests of eight pieces, then of the pieces of those that differ, and reduce at most 32 numbers in the end.

## Figures

`bench_large_run --seed 7`, one process a machine, kB from the busiest machine:

| | 256 machines: before, now | 1,000: before, now | Gained by |
| --- | ---: | ---: | --- |
| Setup | 130, 55 | 596, 89 | The roll call |
| 5 s of slow intervals | 118, 69 | 353, 88 | The signs |
| 5 s of waiting for a paused machine | 642, 190 | 3,829, 433 | The signs |
| A machine replaced | 421, 395 | 2,593, 2,425 | The roll call |

A missing rank is named up to 0.13 s later, and within 1.7 s. A merged sign can pass the age at which ranks knock, so a machine that is cut off sends about twice the datagrams.
Merging only signs below 0.25 s, in place of 0.4 s, did not change that. A verdict and the terms of
a start still hold eight bytes for each machine, but are sent once.

## The survey of a checkpoint's parts

The rest of a replacement's bytes told every rank who has each part, in 28 bytes. Nearly all parts lie alike if ranks and disks are counted from the part's own, so they are now sent as stretches.
At 1,000 machines, that took a replacement from 1,250 to 81 kB. Sending each part's holders only to its own rank was not built, since every disk's mark lists them all.

## Starts on overloaded cores

A start of 400 launchers on four cores never got going. To find out why, a process with real-time priority took most of one core from a few dozen launchers in a shared folder. These are single runs of 15 ms of a small model, on a busy machine.

| Machines for each whole core | Until the end, s | CPU time, s |
| --- | ---: | ---: |
| 32 | 2.6 | 2.3 |
| About 100 | 13 to 21 | 3.9 to 6.1 |
| The same, without probes | 12 | 3.4 |
| About 300 | Not within 110 | |
| The same, without probes | 99 | 16 |

No timeout ended anything, and no process spun. The work is the same in each row, and the rest is waiting: a machine that waits takes 0.6 to 1.1% of a core for its ticks, probes, status and looks at the folder.
So from about 100 machines a core, waiting leaves nothing for the work. At 300, ticks came 0.1 to 0.9 s late, and so did every hop of a collective. Probes are only a part of it, so making them rarer under load was not built.
Members now ask for the folder's lock and read its mark less often during a start, and the notes in `/dev/shm` are pruned by half and not one by one. Those changes gained nothing that these runs could show.

## What failed

Launchers first began to call each other at any wait of their ranks. With 200 machines on four cores, a start then once took 12.7 s and 314 MB, where 0.6.0 took 6.6 s and 67 MB.
The likely cause is that launchers which miss a starved leader call all others. They now keep quiet in the usual waits of a build, and widen a search slowly while they hear nobody.

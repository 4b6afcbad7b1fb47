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
Merging only signs below 0.25 s, in place of 0.4 s, did not change that. The rest of a replacement's bytes are the survey of the checkpoint's parts. A verdict and the terms of
a start still hold eight bytes for each machine, but are sent once.

## What failed

Launchers first began to call each other at any wait of their ranks. With 200 machines on four cores, a start then once took 12.7 s and 314 MB, where 0.6.0 took 6.6 s and 67 MB.
The likely cause is that launchers which miss a starved leader call all others. They now keep quiet in the usual waits of a build, and widen a search slowly while they hear nobody.

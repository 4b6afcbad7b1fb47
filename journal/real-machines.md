# Learning areas on real machines

## The questions

A rehearsal plays one rank, and nodes on one machine share its cores, disk and loopback. So these need real machines:

1. Does a rehearsed rank's time hold when every interval waits for the slowest machine, and copies of the weights cross a real network? Eight machines of eight cores, with the target's load on each, can tell.
2. Does the target's size, 80 learning areas on 64 such machines, start, save, recover and pass `verify`, and at what cost for an event? It needs about 1 TB of memory.
3. How do a start and a recovery grow up to 1,000 launchers? 400 of them overloaded 32 cores. The 512 cores of the second question can hold them.
4. Does a learning run ride through an hour of faults that include lost power and destroyed disks? One machine cannot drop unsynced writes. Five small machines suffice.
5. Slices now come as rarely as a recovery of 120 s allows. Does that hour still keep to the 120 s? Five small machines again, since on a shared one the times say nothing.
6. The first question had single runs. What are the ranges when the finished code takes turns with 0.5.1 on eight machines?

All figures below are from virtual machines, and are single runs unless they have a range. Each new cluster had other neighbours, and the first had other processors, so compare only within a row. Times for an event are in core-ns.

## Eight machines

Ten learning areas give each machine the target's load.

| Cluster | Code | 0.5.1 | With default saving | Without checkpoints | What it showed |
| --- | --- | ---: | ---: | ---: | --- |
| Zen 5 | `61a47298` | 12.5 | 47 | 12.2 | The simulation waited up to 66 s for the copy of its last save. In another run, a disk of 24 GB was full after 5.5 minutes. |
| Zen 3 | `e3c7f191` | 16.8 | 15.7 | | Slices were held to 4% of the time, so a recovery would have replayed 13 minutes. That limit was dropped. |
| Zen 3 | `5a76d9d4` | 20.2 | 21 | 14.8 | The run put its saving at 20%, and the two runs differ by 29%. The checkpoints took up to 21.6 GB. |

On one machine, copies had crossed the loopback, and saving had cost 13% at most. Here a plain TCP stream carries 50 MB/s with 200 kB under way, and 96 to 113 MB/s with 1 to 4 MB, for over a core.
That led to [slices that follow the network and the disk](slices-on-a-slow-network.md).

On the first cluster, rehearsals took 7.0 to 8.9 on the eight machines, and the whole run 12.2. Its mean machine computed for 8.8, and waited for most of the rest. So a rehearsal tells the computing, and the slowest machine adds about 40%.

## The target's size

80 areas ran on 64 Zen 3 machines for 1,435.5 ms, at `28d24f05`. They built in 22 s, and the largest process took 18.6 GB, where 0.5.1 took 25.

| Run | An event | Computing on the mean machine | Waiting there |
| --- | ---: | ---: | ---: |
| 0.5.1 | 53 | 21.9 | 29 |
| Default options, which left the shares equal | 52 | 15.7 | 34 |
| Shares set by hand from three earlier runs | 58 | 15.8 | 40 |
| No checkpoints, 450 ms: direct; routed | 61; 69 | 15.4; 15.2 | 44; 53 |

The first three had the same digests of record and weights, and `verify` agreed with that record. **The target of 10 is missed by a factor of five.** In one sample, ten machines reported 23 to 57% of their time as stolen.
Some stayed slow and others changed within minutes, so fixed shares gained nothing. Even without any waiting, these processors would miss the target by 60%.

## Faults

The table is among [the figures of 0.7.0](figures-of-0.7.0.md#time-lost-to-faults). Both releases got each fault at the same moment, on machines of their own. The model had `lambda` 0.0005, so that its rates would stay steady.
0.5.1's learning run was still replaying when its late pause and cut came, so its 230 s include those.

The new code was `e3c7f191`, which held slices to 4% of the time. Now they come as rarely as a recovery of 120 s allows, so [the hour was run again](#the-hour-again).

Ten faults were fixed, twelve were drawn at random, and two machines were destroyed at the end. A restart was one `resume`, as a boot script would give it, and no command exited. Kills, power losses and lost disks cost 38 to 82 s,
with no trend after the first minutes. By a slip in the plan, one machine stayed down while another was destroyed and replaced. The run evicted the first and took the second in, within 187 s.

On the watched machine, memory went from 1.4 GB to 2.2 and back with the shares, and the checkpoints stayed between 1.3 and 2.5 GB until the evictions. The run moved its shares four times, for 68 to 109 s each, which is as much as a fault.

With the target's load, a lost disk cost 228 s: 16 until the replay began, 174 for the replay beside the fetching, and 38 for the steps since the last save. **So the 120 s are missed there, although saving is far above 3%.**
The new disk needs about 17 GB, which this network cannot bring in 120 s.

## Many launchers

1,024 launchers on the 512 cores began to simulate in 3.8 s. So the starts that never ended on 32 cores had only lacked processor time. Sixteen launchers shared each machine, so this says nothing of a network with 1,000 ends.

## The hour again

`68c3c2f9` ran the small learning model for 70 minutes on five Zen 5 machines of two cores, through 20 faults. Fourteen were fixed, and six were drawn. None hit the first machine, which watched.

| Fault | The run's age in minutes: the seconds lost |
| --- | --- |
| A pause or a cut of 10 s | 1: 10; 2: 10; 14: 10; 14: 10 |
| A rank is killed | 3: 52; 15: 62; 35: 51; 38: 51; 55: 49 |
| A machine loses power | 5: 58; 18: 55; 25: 64; 53: 65 |
| It loses its disk too | 8: 70; 21: 63; 29: 72; 32: 66; 40: 71; 58: 65 |
| It is destroyed, and evicted after 45 s | 62: 140 |

So the rarer slices keep to the 120 s, but for an eviction, whose wait comes on top. Until then, the watched machine's peaks in each five minutes were 1.48 to 1.54 GB of memory, and 1.75 to 2.07 GB of checkpoints.
The run put its saving at 6.3%, and at 8.2% on four machines. Its saved step never went back. An undisturbed run on one machine covered the first 480 of its 556 s of model time, and had the same 230 million spikes.

## Eight machines in turns

`1be29733` and 0.5.1 each ran ten learning areas for 6 s, with three new seeds, on eight Zen 5 machines. Each pair had the same digests of record and weights.

| | 0.5.1 | `1be29733` |
| --- | --- | --- |
| An event | 13.3, 11.8, 15.0 | 10.7, 10.8, 10.6 |
| Computing on the mean machine | 9.9, 9.6, 10.2 | 8.3, 8.2, 8.1 |
| Waiting there | 2.5, 1.5, 3.9 | 1.9, 2.1, 2.0 |
| Stolen time on the first machine, % | 0, 0, 13 | 1, 1, 2 |

Those runs end after 100 s, before many slices are due, so they flatter the new code. A further one ran for 24 s of model time. From its second to its sixth minute it had a factor of about 18, where the short ones had 16.2, and it put its saving at 17%.
After six minutes, a machine lost its power and its disk. That cost 176 s: 13 until the replay began, 119 for the replay beside the fetching, and 44 for the unsaved steps. `verify` agreed with the record.

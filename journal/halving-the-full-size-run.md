# Halving the time of the full-size run

**It was not halved.** On the same 64 machines, 0.12.0 made 1.49 times the steps of 0.10.0 in ten minutes. [The table of 0.10.0](0.10.0-on-64-machines.md) had set the order of the work: the tail, our own tuning, saving, and a lost machine.

| Case | Wanted | Measured |
| --- | --- | --- |
| [64 machines for ten minutes](#where-the-time-goes-now) | Twice 0.10.0's steps, and 27 core-ns in the last five minutes | **1.49 times, and 29.5** |
| [Two of 16 machines at 40%](#two-slow-machines) | 0.85 of the ideal pace | **0.78, 0.79 and 0.48** |
| [Calm machines, passing load, a slow one that changes](one-judge.md#on-real-processes) | 0.95 of equal shares | 0.99 to 1.02 for the first two; **0.92** to 0.99 for the last |
| [Saving](#saving) | 5% | **8 to 13%** |
| [A lost machine](#a-lost-machine) | 120 s | **127, 130 and 154 s** |
| [The suite on one machine](cost-of-0.11.0.md#0120-beside-0100) | No model 3% slower | The worst is 2.4% slower |

## The questions for real machines

Each was written down before its machines were started. One computer cannot answer them: the costs lie in tunnels that use the workers' cores, in cores that a host takes away, and in the slowest of many machines. The largest network needs 650 GB of memory.

1. What do saving and a move take from the workers of 0.11.0, and does it pay to read local synapses with long delays after the sending?
2. Does the new judge move the right neurons, and which part of a save's pause is longer there than on one computer?
3. Do early delivery and the cheaper saves gain, and does direct routing then beat the stages?
4. What does the final code make of the cases above?

The first three took 16 virtual machines of 8 cores (AMD EPYC), the fewest that usually include a slow one. The last took 64, and then four groups of 16 of those. All together took 443 core-hours.
Groups of 16 ran `areas.py 12 --learning`, which has the full size's load for each core. **Each figure is one run, and these machines drift by a fifth from one run to the next.**

## Where the time goes now

`areas.py 48 --learning` ran with default options, the seed 52817 and `--trace 200`, first with `ffadc6da` and then with `ae32606e`. Each was stopped after 600 s. All 624,844,178 spikes that both have are equal.

**The limit.** A machine reads and writes 13.6 bytes for each of 9.9 million deliveries in an interval. The median one streamed 44 GB/s (30 to 69), which gives 3.0 ms, or **2.5 core-ns an event**.
The bare exchange took 5.7 ms in the median and 17.6 in the mean, in one sample of 9 s. That is 4.6 and 14 core-ns.

Three figures are those of half, 90% and the last of the machines.

| | 0.10.0 | 0.12.0 |
| --- | --- | --- |
| Steps; the real-time factor | 163,155; 36.9 | 243,705; 24.6 |
| Core-ns an event; in the last five minutes; times the limit | 44.2; 40.0; 16 | 29.8; **29.5**; 12 |
| Steps a second, by the minute | 222, 142, 187, 338, 324, 395, 415, 294, 127, 267 | 365, 476, 360, 378, 429, 435, 393, 419, 432, 371 |
| An interval: the median, the slowest 1%, the slowest | 40 ms, 135 ms, 6.9 s | 33 ms, 90 ms, 1.4 s |
| Moves; their sending; their pauses | 2; 124 s; 59 s | 1; none; 8.6 s |
| Computing, s | 192, 222, 292 | 333, 381, 469 |
| Packing and sending, s | 7, 10, 15 | 14, 19, 23 |
| Waiting for other machines, s | 295, 314, 323 | 203, 231, 296 |
| Held up by saving, s | 27, 28, 29 | 25, 26, 27 |
| Saving by the run's own estimate, s | 40, which leaves out the background | 65 |
| Ms into an interval at which a machine begins to send (the last 200) | 16, 22, **42** | 13, 19, **50** |
| Ms at which it has all spikes | 51, 53, 57 | 61, 63, 71 |
| Until 90% have begun to send | 88% computing, 12% waiting | 91%, 9% |
| The median machine's cores: programs, kernel, idle, waiting for a disk | 39%, 7%, 53%, under 0.1% | 63%, 6%, 30%, under 0.1% |
| Stolen by the host, % | 0.3, 2.1, 27 | 0.2, 2.3, 25 |
| Written and sent by the median machine | 22 GB, 7.0 GB | 27 GB, 7.6 GB |
| The largest process | 21 GB | 13 GB |

**Most of the gain is that the tuning no longer costs minutes.** In its two best minutes, 0.10.0 was as fast as 0.12.0. These machines were also calmer than those of the first table, where it took 54 core-ns.

**Why the last ones were last.** Three machines lost 15 to 27% of their time to their hosts in the first run, and both programs gave them about half a share. In the traced intervals of 0.12.0, the last machine was mostly another one.
It had a full share and the median's speed over the whole run, and so was slow only for a spell. Those 200 intervals took about twice the run's median, so they show such a spell, and not the usual interval.

## What each change gained alone

| Change | Where it was measured | Gain |
| --- | --- | --- |
| [Shares within the very placement's room](bugs/2862-many-areas-are-never-balanced.md) | 16 real machines | 0.11.0 never moved, and went at half its pace with two slow machines. |
| [One judge](one-judge.md) | 64 real machines | The first move was decided after 23 s, and no stop followed. Not apart from the next row. |
| [Cheap moves](cheap-moves.md) | 16 real machines, two of them slow | With the same kind of judge, a move had cost 43 s and had acted after 101. It now cost 15 and 17 s, and acted after those. |
| [Early delivery](parts-of-pulled-spikes.md) | 16 real machines, never saving, two turns | Factors of 21.2 and 19.8 became 17.8 and 14.5. |
| Direct routing with that | The same | 16.6 and 14.6, which is a tie. The default stayed. |
| Long local delays as a type of their own | The same, three turns of 0.11.0 | The median machine sent 2 ms sooner, and the last one did not. Computing grew by 3 to 9%. Not built. |
| [Cheaper saves](cheap-saving.md) | 64 real machines | Their pauses took 0.10 ms for each step, where they took 0.16. But more slices are sent, for a shorter recovery. |
| [The faster replay](a-faster-replay.md) | One real machine | 0.82 to 0.9 of the time. |
| [Simulating before the copies are back](simulating-before-the-copies.md) | 16 real machines | With a spare, the run went on 144 s before its recovery ended. Without one, the copies were back as soon as the replay had ended. |

## Two slow machines

After 60 s, two ranks were stopped for 3 ms in every 5. Each run had by then made one move for the machines' own differences. These are steps a second; the ideal is 0.925 of the calm pace.

| Seed | Calm, from 40 to 60 s | Slowed, before any move | The move was decided after | The last two of 5.7 minutes | Of the ideal |
| --- | ---: | ---: | ---: | ---: | ---: |
| 7001 | 641 | About 260 | 80 s | 461 | 0.78 |
| 7002 | 626 | About 240 | 81 s | 457 | 0.79 |
| 7003 | 647 | About 290 | **Not in 285 s** | 286 | 0.48 |

The calm pace flatters the ideal, since the run stores few slices in its first minute. By the whole first minute, with its move, the first two are at 0.90 and 0.89.
The third run is [bug 2960](bugs/2960-the-judge-reacts-late.md) on real machines. Why that judge waited was not traced.

## Saving

With `--shares equal --workers 8`, on two groups of machines:

| Code | Real-time factor when never saving | With saving | The run's own estimate |
| --- | --- | --- | --- |
| Halfway through the work | 17.7 | 19.2 in 181 s | 8.5% |
| Final | 12.5 before, and 12.4 after | 17.6 in 271 s | 13% |

In the last run the pace fell to less than half for 80 s, and its cause was not found. Its last two minutes were 11% slower than the runs that never saved, and its pauses took 3.9% of the time.
The full-size run put its saving at 11%, of which 4 points were pauses.

## A lost machine

Three groups ran with `--evict-after 20` and etcd as their witness. One machine's programs were killed, and its folder was removed. The time lasts until the run is where it had been, and leaves out those 20 s.
All three gave the same digests of record and weights. No undisturbed run was made beside them.

| Machines | The run's age | Seconds lost | The replay with its waits, s | Model time replayed, s |
| --- | ---: | ---: | ---: | ---: |
| 16 | 456 s | 127 | 106 | 26.6 |
| 16 | 481 s | 130 | 99 | 24.3 |
| 15 and a spare | 480 s | 154 | 138 | 18.4 |

That is [bug 2865](bugs/2865-an-eviction-costs-over-two-minutes.md). In the third run, the copies also filled one survivor's disk, so that it was evicted too ([bug 2866](bugs/2866-a-spares-recovery-fills-a-disk.md)). That second recovery took seven minutes.

## What stands in the way

1. **Computing is now more than half of the time.** The median machine computes for 16.5 core-ns an event, where it took 14.1 in 0.10.0 with a smaller share and a younger network. So the aim of 17 needs the kernel too.
2. **Slowness that passes.** The last machine sends two to four times as late as the median one, and which one that is changes within a minute. No share follows that, and one stolen core still holds its machine up twice in an interval.
3. **The judge is slow after its first move** (bug 2960). A move late in a run also still sends its weights through the slow machine's link.
4. **Saving and recovery pull against each other.** Slices that are stored often enough for 120 s cost over 5%. Only a faster replay, or one that does not wait for its fetch, gives room to both.
5. **The disks' room limits the shares.** None was above 1.13, or 1.03 with `--evict-after`, where 0.10.0 went to 1.33. On made-up machines, such limits cost 4 to 16%.

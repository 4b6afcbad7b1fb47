# Trying for 1.5 times on the users' shape

## The problem

A rank of 256 × 48 was to get 1.5 times as fast on the learning areas and on `hpc_4m`, and 1.2 times on the static models. **No idea came near that, so the engine's ways are unchanged.** This page has the probes, and what stands in the way.

All times are core-ns an event of `spikemux rehearse MODEL --processes 256 --threads 48 --rate 6`. *EPYC* means 24 workers on 32 virtual cores that ran nothing else, but whose speed drifted by up to a third. *Xeon* means 16 workers on a shared machine with AVX-512.

| EPYC, three turns | 0.8.2 | `35ab3d88` |
| --- | --- | --- |
| 32 areas, learning | 21.5, 23.5, 21.9 | 21.9, 20.3, 13.6 |
| 32 areas | 13.9, 13.3, 12.5 | 11.1, 11.0, 8.7 |
| `hpc_4m` | 25.2, 27.0, 25.5 | 24.7, 26.2, 19.7 |
| `cortex_4m` | 11.8, 14.8, 12.4 | 11.4, 11.4, 9.8 |

No change between the two was aimed at these ranks, so take the differences as that drift. The static areas were faster in all three turns; whether that comes from [their made-up own spikes](rehearsal.md#unequal-areas) was not examined.

Later, `e3aa33a9` took three quiet turns with 0.8.2, on 24 workers of an EPYC with the seed 9127. These are real-time factors. A first turn is left out, in which the host took 7 to 9% of the time; its worst figures were 1.27 for 0.8.2's learning areas and 3.12 for the new static ones.

| | 0.8.2 | `e3aa33a9` | Gain in the median | Wanted |
| --- | --- | --- | ---: | ---: |
| 32 areas, learning | 0.783, 0.763, 0.712 | 0.735, 0.796, 0.771 | 0.99 | 1.5 |
| `hpc_4m` | 0.992, 0.959, 0.966 | 0.892, 0.877, 0.883 | 1.09 | 1.5 |
| 32 areas | 0.456, 0.439, 0.416 | 0.388, 0.417, 0.391 | 1.12 | 1.2 |
| `cortex_4m` | 0.442, 0.454, 0.464 | 0.423, 0.411, 0.422 | 1.07 | 1.2 |

No kernel had changed, so these gains may be the rehearsal's, and not a real run's.

## Where the time goes

Shares of the samples on the EPYC, in %, from one profile each. They list the 28 largest functions, without the making of spikes.

| | Learning areas | `hpc_4m` |
| --- | ---: | ---: |
| The learning kernel: fetching and reading records | 14 | 12 |
| Its look-up of the targets' spikes | 9 | 11 |
| Its arithmetic, and writing back | 10 | 10 |
| Reading static rows | 7 | 5 |
| Adding to rings | 9 | |
| Queues, in and out | 6 | 18 |
| Finding rows, the sources' traces, and sorting spikes | 12 | 8 |
| The neurons | 2 | 1 |
| Waiting, some of it while spikes are made up | 6 | 18 |

**The roofline.** On the Xeon, with 16 cores at it, a line from memory took 11 ns alone and 5 to 7 in runs, and an addition into 160 kB took 1 ns. An event of the areas touches about 0.3 lines, by calculation, which is 2 to 3 ns of the 13 that it takes there.
On the EPYC it took 15.6 with 12 workers, 18.7 with 24 and 22.8 with 32, where virtual cores presumably share real ones. The profile is flat: 1.5 times needs a third of all time, and only the whole learning kernel has that much.

## Areas that share their sources, on one rank

Smaller [groups of ranks](placement-by-blocks.md) give a rank neighbouring areas. The times are those of the busiest rank for an interval, in ms: two runs on the EPYC, and one or two on the Xeon.

| Areas on a rank | Spikes heard | EPYC | Xeon | Load of the busiest rank, if rates spread by 15%; 30%; 50% | If one area fires five times as fast |
| --- | ---: | --- | --- | --- | ---: |
| **All 32** | 35,700 | 1.42, 1.16 | 1.35, 1.25 | 1.00 | 1.0 |
| 8 | | 1.32, 1.07 | | 1.05; 1.10; 1.17 | 1.3 |
| 4 | 15,900 | 1.29, 1.06 | 1.27 | 1.09; 1.19; 1.33 | 1.6 |
| 2 | | 1.27, 1.20 | | 1.15; 1.32; 1.59 | 2.2 |
| 1 | 7,000 | 1.43, 1.24 | 1.56 | 1.25; 1.55; 2.08 | 3.4 |

The loads are calculated, as means over 2,000 draws of lognormal rates, and leave out that blocks are whole. Four areas on a rank gain 9%, but only because the benchmark's every fourth area is the busy one. A spread of 15% takes that away, and rates that change would do so faster than shards can follow.
With one area on a rank an event is 1.2 to 1.3 times cheaper, and up to 1.4 with the variants below, so no placement reaches 1.5. The busy areas' ranks have 1.27 times the events.

| Also tried | EPYC | Xeon | Why not |
| --- | --- | --- | --- |
| Blocks of 652 in place of 326 | 1.20, 1.20 | 1.29 | Within the drift. |
| Those, with four areas on a rank (977 on the Xeon) | 1.03, 1.00 | 1.11 | 1.15 to 1.4 times, the best of all. It has the same flaw, and 48 workers would have only 24 blocks. |
| The own area's rows in the pool too, with one area on a rank | 1.38, 1.06 | 1.40 | The same flaw. |

## Sums by step, for one delay

The probe of `sums-by-step.patch` in [bench/lost_designs](../bench/lost_designs/README.md) reads `hpc_4m`'s rows, hands the deliveries over and adds them up, with all meetings but without learning. On the EPYC, in three turns:

| 24 workers | Queues | Sums of its own |
| --- | --- | --- |
| 15,625 neurons | 12.0, 12.2, 12.1 | 12.5, 12.5, 12.2 |
| 7,812, which gives a worker the deliveries that it has among 48 | 12.3, 11.6, 11.2 | 11.5, 12.1, 13.0 |

It is a tie. A worker's sums have about as many cells as it has deliveries, and all must travel to other cores and be zeroed, so merging moves no fewer lines than the queues. The probe is slower than the engine's static delivery, so it could hide a small gain; the queues' 18% bound that.

| `hpc_4m`, three turns | |
| --- | --- |
| As it is | 24.7, 25.8, 20.1 |
| In blocks, with all rows in the pool (`--sharing by-block`) | 28.3, 24.2, 20.6 |
| Spikes sorted by source before they are claimed, so that the index, the traces and the rows are read in order | 29.1, 24.9, 19.9 |

The sorting cost `cortex_4m` 9 to 16%.

## Rows of a fixed size

`fixed-rows.patch` in [bench/lost_designs](../bench/lost_designs/README.md) gives the product the best case of that design. It cuts each feed's synapses into rows of one length, so there is no index, no padding and no overflow, and the deliveries stay as many.

The EPYC's host was taking much of its time, so only 5 of 18 runs were undisturbed. These have 24 workers, and give the time of delivering and the median interval, in ms.

| | With the index | Without |
| --- | --- | --- |
| 32 areas | 272 and 0.635 (0.8.2) | 271 and 0.610; 252 and 0.594 |
| 32 areas, learning | 562 and 1.25; 530 and 1.19 | 667 (disturbed) and 1.19 |

So the best case gains 0 to 6%, which agrees with the look-up's 5 to 7% of the profile. A real design would pay for padding and overflow out of that, so it was not built.

## Bounded, and not built

- **Packing and relaying** take 40 to 70 µs an interval: 2% of the areas' time with 12 workers and 6% with 32, where `cortex_4m` has 9%. No function has a large part of it. On real machines the hops take far longer. In three later runs each of `cortex_4m` and `hpc_4m` on 24 workers, they took 50 to 58 µs, which is 7.3 to 8.4% and 3% of the time. So even without them, `cortex_4m` would gain 1.09 times.

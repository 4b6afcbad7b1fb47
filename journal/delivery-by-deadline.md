# Delivery by deadline, and what a delivery costs

> Replaced in 0.4.0: see [rows-for-the-process.md](rows-for-the-process.md).

## The problem

On real machines the full model waited for 40 to 70% of its time, while only a quarter of its deliveries arrive in the
interval after their spike. And a delivery moved 23 bytes through memory: 7 of synapse, and 8 each into and out of a queue.
The hope was to get both at once: read each row piece by piece, straight into sums that stay in the cache.

## The roofline

One worker of `cortex_4m` gets 36,000 spikes an interval, with rows of 43 synapses in a table of 1 GB: 1.56M deliveries into
469,000 cells. Probes on 16 to 46 Zen 5 virtual machines, which share their hosts, gave these floors (mean machine):

| Part | ns a delivery | Note |
| --- | ---: | --- |
| Touching a row's 5 lines, and nothing else | 0.5 | 20 ns a row. Each row has a page of its own, found by a nested walk. |
| One addition, cells in L1; L2; L3 | 0.4; 0.7; 1.0 | 32-bit cells. Doubles take 0.2 more. |
| The same once the cells have left L3 | 2.3–9.9 | From 3.75 MB on, on 3 of 12 machines |
| Unpacking and addressing, rows in the cache | 1.0 | AVX2, three visits a row |

So about 2.5 ns would be the limit if all overlapped. Nothing overlaps much: a prefetch that misses the TLB holds up
retirement, so it hides little behind the additions.

| Model, a worker of 32 | Row | Bytes through memory, 0.2.1 | Now | Bound by |
| --- | ---: | ---: | ---: | --- |
| `cortex_62k` | 344 | 6 | 6 | Bandwidth |
| `microcircuit` | 121 | 6 + 16 | 6 | Latency: 25 rows between two barriers |
| `cortex_500k_fanout` | 43 | 7 + 16, and 8 of neurons | 6 + 12, and 8 | Bandwidth |
| `cortex_4m` | 43 | 7 + 16 | 9, and 2.4 or more of sums | Misses of L2 and of the TLB |
| `hpc_56k`, static part | 120–280 | 6 | 2 | Instructions |

## Options

`bench_delivery` keeps them all. Times are ns a delivery, with the reading of the sums. The first column is the mean of 46
machines with a copy on each core, the second of six machines of eight cores; the same way differed by 10% between turns.

| Way | `cortex_4m` | Urgent part | `cortex_500k_fanout` |
| --- | ---: | ---: | ---: |
| Whole rows, queued (as 0.2.1, with 6-byte records) | 6.0 | 4.8 | **6.7** |
| Whole rows, into a ring of 45 steps | 5.0 | 4.7 | 9.7 |
| A piece for each interval, a ring of one, no queue | 6.6 | 2.3 | 8.3 |
| The urgent piece, then all the rest, a ring of 30 steps | **5.8** | 2.3 | 10.1 |
| The urgent piece into a ring, the rest queued | 7.5 | 2.5 | |
| Both pieces queued | 6.7 | 2.3 | |

On 32 cores of Zen 3, with a copy on each, `cortex_4m` took 10.4 in two pieces, 11.3 in three, and 12.2 with both queued.

## The choice

- A ring of up to 2 MB always. A larger one only from 5,000 synapses a neuron: it makes a trip through memory in every
  interval, which 3.3 deliveries a cell repay and 0.4 do not. The bound lies between the two models, and was not searched for.
  Such a ring must hold all that follows a row's first piece, unless the pieces are long.
- Two pieces on several machines. That costs 15% more than whole rows, and takes 60% of the work off the path between two
  exchanges. On one machine there is no wait to fill: at 4×8, pieces cost `cortex_62k` 8%.
- Further pieces only while each has 6 synapses or more. Shorter ones go to the queues together.

## What each change gains alone

| Change | Gain |
| --- | --- |
| 32-bit cells in place of doubles | 15% on `cortex_4m` (6.5 against 7.7 ms an interval in the probe). On `cortex_62k`, whose doubles fit the caches, they gain 0 to 5% on Zen 3 and lose 10% on Zen 5. |
| Prefetching only what will be read, by an estimate of the piece, and reading no further | 22% (6.1 against 7.8 ms) |
| Prefetches in bursts, not spread over the work | 10% (6.1 against 6.8 ms) on Zen 5. Bursts of 1,024 synapses cost Zen 3 10%, hence 384. |
| Rows in the order of their addresses, not of their steps | 29% (6.8 against 9.5 ms). Twelve sparse sweeps instead of one cost 0 to 10%. |
| Prefetching the cells | 5 to 10%, and on 32 busy cores also for a ring that should fit L2 |
| The non-temporal hint for rows | 10% on `cortex_4m` on Zen 3, 4 to 7% on long rows on Zen 5, else nothing |
| 6 bytes for a queued delivery in place of 8 | About 5% on `cortex_500k_fanout` on Zen 3, in different runs |
| Spikes in flight in place of sums | See `performance.md`. Loading passes them through the rows again. |

Sorting the rows costs about 12% of the build, and is skipped where rows are read whole.

## What failed, and wrong guesses

- **"No queue" is not "no traffic".** The first version read a piece for each interval into a ring of 1.9 MB, and was chosen from
  probes on lightly loaded machines. On 32 busy cores it made `cortex_500k_fanout` 1.5 times slower than the release, and on 256
  machines it computed longer than the release. A shared last-level cache keeps nothing for a millisecond.
- **A ring of 8 MB for any densely wired model** made `bench/whole_runs/multi_area.py`, which had not been used for tuning, 1.45
  times slower than the release on 32 cores: its lognormal weights need doubles, and its delays of up to 65 ms turned the whole ring
  through memory for few deliveries. At an eighth of the size on 4 workers it had been 1.5 times faster.
- **The probes' gain did not carry over to the full cluster.** With all 256 cores at work, the mean machine of 32 × 8 computed for
  14.4 to 17.0 ms an interval, and 13.9 to 16.4 with the release. Within one run, whole rows took 16.8 ms and pieces 19.1. The likely
  cause is again the ring, which so many neighbours push out of the cache. Queues were not timed there; a choice by measurement
  during the run would be the next thing to try.
- **One way for all rows.** Bursts and 32-bit sums were tuned on short rows, and tied with the release on `cortex_62k` on Zen 3,
  where memory bounds it. The first run on 32 idle cores of Zen 5 was 17% slower than the release: a delivery took 3.5 ns against
  2.9. Prefetching the cells gave 3.3, the release's paced prefetcher for long rows 3.1, and doubles 2.8. All three are back.
- **The first probe said that scalar code beats vectors** (8 against 13 ms). The vector code read 24 records whatever the
  piece, so it missed the cache on lines that nobody had prefetched.
- **Two visits first seemed far worse than three** (9.4 against 6.5 ms). GCC had dropped a function that only prefetched.
- **Speculative store bypass** was suspected again, and again was not it: 0.35 ns an addition in L1.
- **A ring on small pages tripled the update's time,** and a huge page seemed to mend it. The likelier cause is that the update
  reads a page before it writes it, which maps it twice and interrupts every core. The ring is now written once when it is made.
- **Converting 32-bit sums to doubles in a pass of its own** left its cache misses exposed. The neurons' kernel now reads them.
- **Appending to the queues** takes about 2 ns, a third of `cortex_500k_fanout`'s work. Buffers of 64 entries that fit L1
  together made it 20% slower. Taking all places in one loop and filling them in a second gained nothing.
- **5 bytes a synapse** would need delays as differences in a sorted row, with a fallback for gaps, and a second copy during the
  build. It would gain `cortex_62k` a sixth, and was not built.
- **Rows with state are read whole.** `stdp-kernel.md` has the measurement for STDP. For `tsodyks2_synapse` a kept row would have to
  carry its spike's factor; that was not built, and not measured.
- **Rows that are shared by source** are read whole too: a kept row would have to be handed over before a save.

# Rows for the process, and no work tied to a core

## The problem

On 32 machines of eight cores, 0.3.0 was exactly as fast as 0.2.1. An interval lasted as long as the slowest of 256 cores needed for its
fixed neurons. Each of a machine's eight workers looked up every spike, walked the page tables twice for its 43 synapses, and added them
into a ring that did not fit its cache. Two probes outside the project showed what one row for each source and process allows.

Times are core-ns a delivery, with the update and all waiting, from `spikemux rehearse` unless they are said to be of a cluster. Its first
commit, `df52cea`, is the baseline. *The node* is a virtual machine of eight Zen 5 cores. Whole runs there differ by 15% from one to the next,
so most single changes were measured within one run: each interval drew its variant, and the medians were compared.

## The roofline

A rank of `cortex_4m` on 32 × 8 makes 12.4M deliveries an interval. Each reads 6 bytes of its row, and its 6 queued bytes are fetched
for writing, written back and read again: 24 bytes, or 300 MB an interval. The queues hold 150 MB, so no cache helps. The best probe
takes 2.5 to 2.85 on a quiet node, which is about 70 GB/s for the eight cores. That is taken as the limit. On 32 workers the same
traffic meets the machine's bandwidth at about twice that time.

## The steps, each by itself

| Change | Measured | Gain |
| --- | --- | --- |
| The simplest form (`a8e12c4`): one by one into doubles, tiles of 2,048, three passes over a batch | Cluster, 24.8 → 14.3 ms an interval | 1.7× |
| Opening, locating and packing in one pass | 6.9 → 8.6 on a loaded machine, so within its noise | Not shown alone |
| A row's partly used vector first, so that no load passes its prefetched end | Short rows, reading: 9.7 → 7.1 | 2.6 ns |
| Chunks leave a worker only as a real surplus, and the pool is asked for eight at once | Short rows with adding ahead: 24 (Zen 3) → as without it | 7 ns |
| Eight places taken before their eight stores | Reading 5,390 → 5,150 µs, and 5,800 → 5,460 | 5% of reading |
| 32-bit counts | Rings: `microcircuit` from 1.2 times the baseline's time to equal. Queues: 5.2 → 5.3, none alone | Allows the next |
| Rows sorted by tile and delay, and copied in stretches, with tiles of 4,096 | Reading 5,390 → 4,490 µs. Against the best one by one, with tiles of 2,048: 7.4 → 6.9 ms in all | 6% |
| Queues read 3 KB ahead, not 1.5 | Update 3,570 → 3,390 µs | 5% of it |
| Writing asks 192 bytes ahead for a stretch, not 128; 64 for single items | 4,880 → 4,790 µs | 2% of reading |
| The first and last lines of 16 rows back to back, not of 2 | 6,250 → 5,540 µs | 11% of reading |
| Late synapses in rows of their own | Reading 4,950 → 4,490 µs, since fewer queues are open at once. On the cluster, before the next row's mend: none | 9% of reading |
| Any worker reads late rows (`59c80ba`) | Multi-area model, waiting for workers: 3.1 → 0.6 | 2.5 ns |
| Two instructions for a weight of one sign, in place of eight | Opening, over the adding's time in one profile each: 0.77 → 0.52 | About 0.4 ns |
| Further planes only for the cells that have digits there | No pass of `SumGrid::add_up` is left in the profile of lognormal weights | Not timed alone |
| A ring's cells asked for ahead, only if it is over 1 MB | `microcircuit` 22 → 19 µs a step; `hpc_56k` would lose 6% | 14% |

## Designs that lost

- **Adding ahead for all tiles** (`e68a1ee` has it). An idle worker added the next window's queues into blocks that stayed in memory, which took three
  quarters of the adding off the critical path. On the cluster it cost 1.7 ms of computing, and the interval was 14.3 ms with it and 13.8 without. The slowest
  machine never waits, so only the total work counts. It also hid the machines' speeds from the balancing. It stays where a worker has one tile, whose
  block is in its cache anyway: 12.0 → 11.3 on short rows.
- **A ring behind one queue for each worker** (`73052b0`), as in the probe for short rows: 13.7, 13.0, 13.0 against 13.9, 13.4, 12.4 with windows. A tie, and
  it cannot work during an exchange.
- **Pieces by deadline,** as in 0.3.0, would hide 74% of the reading where late rows hide 52%. They need sorted delays, an estimate of each piece and a
  kernel of their own, and do not go with stretches by tile. Not built again.
- **Half intervals** were not built: no process may start an interval before it has all spikes of the one before, and the critical path is 11.6 ms of work
  beside 2.6 of network.
- **Stretches in two passes,** places first and copies second: 5,220 µs against 4,490.
- **Queues for every model.** `microcircuit` takes 32 with them and 16 without, on 4 × 8. For `cortex_62k`, 9.1 against 6.7. So both ways stay.
- Other hints for the queues' or rows' prefetches (T0, T1, for writing), chunks of 64 KB, other batch sizes and leads: all within 3%.

## What untuned models showed

The first measurement on models that no step had been tuned on, on a quiet Zen 3 at 1 × 32, found losses against 0.3.0. Gains are over it.

| Model | Before | Cause and mend | After |
| --- | ---: | --- | ---: |
| Lognormal weights, some learning | 0.35 | Nearly every cell has fine digits, and each was added up by itself. Such a block is now added up in one pass. | 0.76 |
| Brunel with three given weights, one worker | 0.32 | Its doubles went through queues and large blocks. They now stay in a ring of up to 60 MB. | 1.22 |
| Multi-area | 0.69, then 0.57 | A claim of spikes could hold very long rows, and the others waited for it: 1.19 s of waiting, and 0.57 s with claims of at most 16k deliveries (a busy Zen 5). | 0.65 |

Both losses were gone at 4 × 8, and had causes of their own at 1 × 32. These are real-time factors on a Zen 5 with 24 workers, single runs in turns.

| Model | 0.3.0 | Before | After | Cause and mend |
| --- | ---: | ---: | ---: | --- |
| Lognormal | 0.91–1.08 | 1.88 | 1.14; 0.96 with a faster log of spikes | Room for learning makes the first plane coarse, so most weights have fine digits, and each took a call: 44% of the computing. Two planes are now added in line. Smaller tiles to make room for both gained nothing. |
| Multi-area | 4.2–4.3 | 6.0 | 4.2 | Its long delays give each worker over 3,000 open lanes, each on a page of its own, and an append took 5 ns. Beyond 2,048 queues a hand-over no longer counts as free, so its rows stay with their workers. |

The wrong guess was that claims of long rows made the workers wait. Sorting the multi-area model's shared rows, which the estimate of their stretches
had ruled out, gained 11% of the reading and nothing in the interval. Sorting its rows by target gains 13% of the interval. A formula for that would have to know
which tiles a source reaches. So the build now sorts all static rows that it takes through bins, and measures the stretches in a sample of them.

| Beside the formula, five pairs on a quiet Zen 3 | Synapses in a stretch | Gain |
| --- | ---: | ---: |
| Multi-area, 1 × 32; 4 × 8 | 7.6 | 1.08, and 0.94 in the worst pair; 1.04 |
| `cortex_500k_fanout` | 4.1 | 1.01 |
| Lognormal | 7.9 | 1.01 |
| `cortex_4m`, a rank of 256; of 32 | 1.4; 3.3 | 1.01; 1.04 |

The builds took 0.92 to 1.03 times as long, and only the first gain may be more than noise.

That change also removed the sorter for rows that are built in place, as with `--compression off` or double weights, in the belief that it hardly
mattered. Nobody had timed it. A review did: with `off`, `cortex_62k` went from 1.75 s to 2.20 and `microcircuit` from 1.19 to 1.42, as medians of four
runs on a loaded machine. With a smaller sorter back, they take 1.66 and 1.22.

`cortex_small` took 1.16 times as long as in 0.3.0 in two series of three, which we had put down to its spread. A profile showed the unchanged neuron
kernel at 1.6 times its share. A worker's 1,000 neurons and one spare line made a row of sums exactly 4 KB, so the 30 rows that a vector of neurons
reads in an interval fell into one cache set. Rows now have an odd number of lines, as the library's always had.

| One worker on a quiet Zen 3: neurons | 1,000 | 1,024 | 2,032 | 4,080 | 4,096 | 8,176 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Update before, ns a neuron's step | 3.7 | 2.1 | 4.0 | 4.3 | 2.1 | 4.6 |
| After | 2.1 | 2.2 | 2.1 | 2.1 | 2.1 | 2.1 |

Those are the better of two runs. Five of 32 sizes still showed 2.6 to 3.1, with a delivery that was slower alike, which we take for the host's other tenants. Whole runs
of `cortex_small` gained 1.08 on its ten workers and 1.20 on eight, and nothing on 4 or 16, in seven pairs. `microcircuit` and `cortex_62k` did not gain.

It was still at 0.89 of 0.3.0's speed. A ring's cells were asked for only if it was over 1 MB, a rule that came from `hpc_56k`'s learning rows and had
never been tried on static ones. Those now always ask, and 32 deliveries ahead in place of a whole batch at once. Gains over the old rule, with the variants taking turns in one program:

| | Always, a batch at once | Always, 32 ahead | The same in a longer series; with AVX2 | The same on a disturbed Zen 3 |
| --- | ---: | ---: | ---: | ---: |
| `cortex_small` | 1.09 | 1.18 | 1.13; 1.14 | 1.04 |
| `cortex_62k`, 1 × 32 | 1.06 | 1.11 | 1.09; 1.08 | 1.17 |
| `cortex_62k`, 4 × 8 | 1.00 | 1.03 | 1.06; 1.04 | 0.96 |
| `microcircuit`, whose ring is large | | 1.02 | 0.95; 1.00 | 1.10 |
| `hpc_56k`, static rows only | 0.97 | | 0.97 | |
| `hpc_56k`, learning rows too | 0.94 | 0.93 | | |

The first three columns are of a Zen 5, with five to ten runs each. So learning rows keep the old rule.

- Taking whole huge pages for queues that grow fast, so that page faults run side by side, gained nothing and broke the bound on a burst's memory.
- A counter for each builder thread and row, in place of one atomic counter, gave 1.59 s against 0.3.0's 2.95 for multi-area and 2.5 against 1.4 for
  `cortex_500k_fanout`, on a machine too busy to tell. On a quiet one the builds of multi-area, fanout and lognormal went from 0.64, 0.71 and 0.58 of
  0.3.0's speed to 0.74, 0.86 and 0.69.
- Switched within one run on 32 × 8 cores, so under the same conditions, the median interval was 12.0 ms as built, 12.4 to 12.5 with adding ahead, 13.4
  without late rows and 12.6 with rarer polls of the network.
- An independent review found a race that could give wrong sums: a batch published a full chunk before its last items were written. Only the thread
  sanitizer's build showed it. Chunks are now published after the batch.

## The last series beside 0.3.0

Gains at 1 × 32 and 4 × 8, each of five pairs on a Zen 3, with equal records. The manual has the third column, but for the small models.

| | 657d158 | 356bcd6 | f152623, with odd rows | fb29012, with the prefetches; disturbed |
| --- | --- | --- | --- | --- |
| `cortex_62k` | 1.14, 1.12 | 0.87, 0.99 | 1.04, 1.06 | 1.14, 0.97 |
| `cortex_62k_stdp` | 0.96, 1.03 | 0.99, 0.99 | 1.10, 1.00 | 1.01, 0.88 |
| `hpc_56k` | 1.03, 1.02 | 1.00, 0.99 | 1.04, 0.99 | 0.99, 0.99 |
| `microcircuit` | 0.97, 0.95 | 1.08, 0.99 | 0.97, 1.16 | Factors of 0.4 to 25 for both |
| `cortex_500k_fanout` | 1.05, 1.27 | 0.98, 1.23 | 1.00, 1.25 | 0.94, 1.27 |
| Lognormal | 1.06, 1.41 | 1.05, 1.44 | 1.14, 1.37 | 0.74, 0.99 |
| Multi-area | 1.03, 1.01 | 0.99, 1.02 | 1.01, 0.99 | 1.10, 1.19 |
| `cortex_small` | 0.98 | 0.86 | 0.89 | 1.09 |

In the last series the host kept the virtual cores waiting for 5 to 30% of their running time, but not during the small models. The lognormal model's 0.74 held in all five
pairs. We suppose that a worker without a core holds up more where rows are shared; that was not examined. The multi-area model's gain from measured stretches does not show here.

## Where the time goes, beside the probes

| Long rows, on the node | Probe | Engine |
| --- | ---: | ---: |
| Unpacking spikes and finding rows | | 0.2 |
| Asking for rows, opening records, finding cells | | 1.3 |
| Copying to the queues | 1.55, with all above | 1.5 |
| Adding | 1.05, with its update | 1.25 |
| Update, with Poisson draws | | 0.3 |
| Waiting for other workers | 0.15 | 0.2 |
| All | 2.7 to 2.85 | 4.5 to 4.9 |

The engine's shares are from a profile, scaled to its total. The gap is the opening. The probe has one format, whose record is the queued item, and
never decodes a weight; the engine's records are 2 to 8 bytes of any model, and take about 55 vector instructions for 16, in one long chain, during which
memory is idle. Storing counted models' sorted rows as queued items would close about half of it, at the price of a second record format. That was not built.

| Short rows, 24 workers of a busy Zen 5 | Probe | Baseline | Engine |
| --- | ---: | ---: | ---: |
| Reading rows and handing over | 3.0 to 4.5 | 8.7 to 10.2, with adding | 6.2 |
| Adding and update | 1.7 to 2.3 | 0.3 | 2.9 |
| The exchange's serial work, and waiting | 1.1 to 2.3 | 2.2 to 3.0 | 2.3 to 3.8 |
| All | 6.0 to 9.1 | 11.3 to 13.7 | 11.3 to 13.9 |

**The users' shape gained nothing on that machine,** for a reason that [was found later](short-rows.md). The target of 2× came from `bench_exchange process`, at 19 to 24. The real engine of 0.3.0 was already
at 12, so twice its speed is the probe's own, which has no frames, no exchange and no look-up by type. Sorting the spikes by source, as the probe has them, is
not the difference: with them shuffled, the probe is as fast.

## The build

One table for all workers made placing slower: its writes go anywhere in 8 GB, and workers that met at a fresh huge page each cleared one. With the sorting
and the late rows, the slowest machine took 19 to 21 s against the release's 13. Pages are now touched first, by ranges, and connections wait in bins by
range of sources (`51628d4`). Neither could be shown to gain by itself here, since a page that the virtual machine has not had before costs more than all else:
the baseline took 7.5 to 16.7 s on one machine. [Another design](the-build.md) has replaced both.

## Wrong guesses

- **Each worker keeps its own late rows.** With more late than early synapses that is an unstable loop: a worker with few claims many new spikes, and has the
  most in the next interval. The totals of all workers were equal, so only the regions' times showed it.
- **A wide load past a row's end is free.** It waits for a line that nobody asked for. 0.3.0 had a comment that said so.
- **A lock for every few kilobytes is free.** Among 24 workers it doubled the interval.
- **Hiding work behind the exchange always pays.** See the first design that lost.
- **Stretches and 32-bit sums give what they give in the probe,** a quarter. They gave 6%, since the opening stays.
- The first intervals were slow because of page faults in the blocks and queues, which are now mapped during the build.

# Learning on blocks

[Learning rows in whole vectors](learning-rows-in-vectors.md) and [gathering and replaying weights](gathering-and-replaying.md) go on from here.

## The problem

In a learning cortex of 32 areas, 63% of the deliveries learn. A block of 326 targets gets about 890 rows of 18 synapses from its own area in
each interval, and 7,100 spikes from eight other areas, with 1.3 synapses each. [The earlier kernel](stdp-kernel.md) began each row at a whole vector. In the cache of
a loaded Zen 5 it took 4.5 ns a synapse with rows of 40, 11 with rows of 4, and 37 with rows of 1. A trace for each row took 1 GB of a rank's 3. In the first
engine with blocks, a rehearsed rank spent 43 core-ns a delivery, where 0.5.1 spent 12 (one run each, on a loaded machine). Every weight must keep its bits, so the arithmetic is given.

## The roofline

The machines have no performance counters. Instructions are counted from the source and the disassembly, and the times come from small probes.

| For one learning synapse | Needs | Zen 5, AVX-512, 3.7 GHz | Zen 3, AVX2, two threads a core |
| --- | --- | ---: | ---: |
| Arithmetic | 63 operations for each of 0.9 potentiations, and 45 to decay, depress and round | 0.9 ns, at 0.07 for an operation | About 5 ns |
| Single loads and stores | Seven: address, weight, target, gain, and the weight out, in and out again | 1.9 ns, at 0.25 to 0.32 each | About 4 ns |
| All instructions | 46 with AVX-512 and 70 with AVX2, with adding to the sums | | |
| Lines, local row | 0.26, with the index | 0.9 ns alone, and 1.8 to 2.6 while six cores do so | |
| Lines, distant row | 0.7 of records, 0.5 of the index, and 0.3 of spikes and their traces | 5 ns, and 10 to 15 | |
| Page walks | One for each local row, and one for three distant rows | | |

The Zen 3's figures are estimates from the operations. So a local synapse is bound by instructions, and a distant one by memory. On a busy Zen 5 the mix needs 5 to 7 ns for its lines,
and 2.8 for the first two rows, or twice that where two threads share a core. The kernel takes 8 to 9 ns there, with queueing, and the look-up of rows comes on top.
On the Zen 3 the instructions alone take 11 ns, which is 7 ns for each event of the model. No layout changes that; only cheaper arithmetic would, and that would change every record.

## The design

- **A batch numbers its synapses through.** A row costs one store of its number's lowest byte. Each vector then takes its rows' values with a permutation.
- **Steps are compared in 32 bits,** twice as many at a time as the weights. Only the arithmetic has doubles.
- **16 bytes of a target serve three synapses in four.** Two more passes read four earlier spikes each. A target that has fired within the delay is
  mended afterwards from a list, with no exponential of its own, so high rates are no cliff any more: 6.4 ns a synapse at 150 Hz, beside 4.7 at 6 Hz.
- **A weight lies in its record.** A distant row then takes 1.3 lines, not 2.2.
- **A process keeps one trace for each source.** The first worker that needs a section's spikes passes them, and blocks read 16 bytes for each.
- **Rows with long delays are read one exchange late,** like static ones. So samples, digests and trims first deliver all.

## Each change by itself

Whole runs on the shared Zen 5 differed by a factor of two. So each worker changed variant every two intervals of one run, and timed the kernel with its queueing.
The slowest quarter was left out, and the same variant twice differed by up to 5%. *Areas* is a rank of 256 in blocks, `hpc_4m` a rank of 256, and *long* is the suite's `narrow_learning` or `wide_learning`.
Figures in brackets are the Zen 3's, from three runs.

| Change | Areas | `hpc_4m` | Long |
| --- | ---: | ---: | ---: |
| The first four points of the design and one trace a source, together (one whole run each) | −42% | | |
| Up to four batches held back, so that a small one does not break the prefetch (one profile each) | −12% | | |
| One line of each page asked for back to back | −8% (−2%) | −16% (−8%) | 0 (−3%) |
| Rows of eight vectors or more read without offsets; AVX-512, AVX2 | | | −6%, −8% |
| A table of the targets' decays by age; AVX-512, AVX2 | 0, −4% | −1%, −4% | −1%, −6% |
| A target's second trace in an array of its own | −7% | 0 | −4% |
| A small block's spikes asked for when its turn comes | −4% | | |
| The earlier spikes asked for before their pass; −12% on `sparse_learning` | −2% | −1% | +2% |
| Targets asked for before their look-up, above 16,384; −9% with 320,000 | −1% | +5% | +3% |
| Not taken: `prefetcht1` | +22% | +13% | +2% |
| Not taken: `prefetchnta`; `prefetchw` | +7%; 0 | +2%; 0 | not run; −1% |
| Not taken: batches of 600; of 2,300 | +5%; −1% | +6%; −1% | +4%; 0 |
| Not taken: bursts of 64 lines, in place of one line of each page | −8% (+2%) | −15% (−4%) | +2% (+3%) |
| Not taken: one, two or eight vectors side by side, not four | | | +5%, +1%, +5% (+3%, 0, +5%) |

In `bench_dynamics`, storing single weights within the arithmetic's loops gains 6% on an idle core, and nothing on a busy one. Looking rows up in vectors cut
that function's samples by about a third.

## Whole runs

32 vCPUs of the Zen 3, with default options, in core-ns an event: medians and ranges of three turns. The whole runs' records were equal.

| | 0.5.1 | Now | Gain | Wanted | 0.6.0, in an earlier series |
| --- | ---: | ---: | ---: | ---: | ---: |
| 32 learning areas, rank 0 of 256 × 48, on 24 workers | 25.8 (24.4–27.0) | 23.9 (21.8–24.5) | 1.08× | 2× | 24.9 |
| `hpc_4m`, the same | 25.2 (24.2–26.8) | 23.1 (22.9–23.8) | 1.09× | 1.5× | 23.6 |
| `narrow_learning` | 13.5 (12.8–13.7) | 12.7 (12.5–12.9) | 1.06× | 1.5× | 12.5 |
| `wide_learning` | 9.8 (8.6–13.5), on 12 cores | 14.5 (14.1–14.7), on 32 | 1.8× in time | 1.5× | 14.7 |
| `sparse_learning` | 131 (110–140) | 43.2 (42.5–43.5) | 3.0× | 1.5× | 44.2 |
| `learning_areas` | 92.4 (83.6–92.4) | 19.9 (19.8–20.0) | 4.7× | 1.5× | 23.2 |

The first three targets are missed, and the ranges of the first and third overlap. The last column shows that the large gains are 0.6.0's, which mended [cliffs](cliffs.md) of 0.5.1.
Beside that release, only `learning_areas` is clearly faster on this machine. So the new kernel lets blocks learn at the old price, but does not make a learning synapse cheaper.

Two things hold the areas back. The instructions alone take 7 of the 13 core-ns that were wanted. And the distant rows are 37% of the learning synapses, but about half of their time. In the earlier series, blocks
of 652 took 22.1 (20.3–22.6) where blocks of 326 took 25.6 (24.9–27.1). Not tried: rows that all of a process's blocks share for sparse feeds, and reading those once in several intervals.

## Not built

**Claims by step.** With one delay, a worker could take the spikes of one step, and add into a row of sums of its own in place of the queues. But that row has a cell for each of the
process's neurons, and must be merged. A probe on five cores, with 15,625 neurons, in ns a delivery (three runs):

| A worker's deliveries in an interval | As with | Queues | Its own sums |
| --- | --- | ---: | ---: |
| 33,000 | 48 workers | 1.6–2.0 | 1.3–1.7 |
| 66,000 | 24 | 1.7–1.9 | 1.0–1.1 |
| 200,000 | 8 | 1.4–1.7 | 0.6–0.7 |

That is 2 to 5% of `hpc_4m`'s 14.5 core-ns at the users' shape, and no worker could begin before the whole exchange.

**Tables by step and target.** Delays of up to 20 ms need 560 kB for each block. The earlier kernel's table for one delay went, since the table of decays saves most of the same arithmetic for any delays.

## What it costs

Saving or loading *all* weights passes over the records eight times, and those are now 10 or 11 bytes, not 2 or 3. That takes 16 core-ns a synapse, where 0.6.0 takes 7.5.
A worker has about 1 MB of scratch space.

## Wrong guesses

- **The kernel was estimated at 2.7 ns, and took 3.7.** Single loads hardly overlap with the arithmetic, and not at all where two threads share a core.
- **One batch ahead was to be enough.** A source that fires twice in an interval needs a batch of its own, so a third of all batches had a dozen synapses, and the next was asked for all at once.
- **A prefetch was to be free and sure.** It waits for its page walk, and of a thousand in a row the Zen 5 drops some: reading them afterwards took 3.3 ns a line, not 0.5.
- **Long rows were to lose nothing** by the general form. They lost 6 to 16% on the Zen 3, until they got a loop of their own and the table of decays.
- **The copies that fill the last vector were to be harmless.** They are written back, so a pass that skipped them undid its own work.

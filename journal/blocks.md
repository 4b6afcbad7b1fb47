# Delivery by blocks of neurons

## The problem

Neurons were dealt out one by one, so every worker had a few of every area. A rehearsed rank of 256 × 48 took 12.6 core-ns an event on 32 areas, and 45.5 as one of
2,560. On one machine, the suite's `areas` and `many_areas` took 4 to 5.5 times [the cost model](cliffs.md).

*32 areas* below have 125,000 neurons each. A neuron has 7,800 synapses from its own area, with delays up to 4.5 ms, and 400 from each of eight others, up to 20 ms.
*Zen 5* is 8 virtual cores of a machine whose others were busy, and *Zen 3* is 32 virtual cores. Times are the median interval, and single runs unless they have a range.
The Zen 3's speed changed by a third between series, so compare only within a row.

## The roofline

Measured with small loops, in ns:

| | Zen 5 | Zen 3 |
| --- | ---: | ---: |
| A line from memory, four to a page, with 64 asked for ahead and all cores at it | 4.1 | 13 |
| The same with 16 ahead | 9.4 | 15.5 |
| A line from another core, near and far | 45, 250 | 55, 240 |
| Adding a float32 to a double in the second-level cache | 0.45 | 0.9 |
| Appending to one of nine queues | 0.7 | 1.1 |

A block of 326 neurons gets 32,000 deliveries in an interval. Its own area brings 1,125 spikes with rows of 20, and the others 7,100 with 1.3 synapses each.

| Lines for one block and interval, calculated | Index | Rows | Spikes | Sums or queue |
| --- | ---: | ---: | ---: | ---: |
| Own area, 71% of the deliveries | 900 | 3,300 | 140 | 3,700 |
| Other areas | 4,800 | 5,900 | 900 | 1,700 |

That is 0.66 lines for a delivery: 2.7 ns on the Zen 5 and 8.6 on the Zen 3. Reading the rows took 5.2 and 13.6, and the whole interval 6.8 and 17.5. The instructions need about as
long as the lines, and the two overlap little. A profile shows no single place that waits. Sorting the pulled spikes takes another 80 µs of each worker, which is a seventh.
The sparse feeds take over half of the reading for 29% of the deliveries.

## What was tried

| Change, by itself | Case | Before → after | Kept |
| --- | --- | --- | --- |
| Blocks, with all deliveries queued | 32 areas as 768 × 16, Zen 5 | 0.553 → 0.522 ms | As the base |
| | As 384 × 32, Zen 3 | 0.692 → 0.700 | |
| A ring of 45 steps for the own area's feeds | The same | 0.700 → 0.60 | Yes |
| A ring of 210 steps, and no queue | Zen 5 | 0.42–0.49 → 0.49; the additions miss the cache | No |
| Rings where a worker has 5,000 neurons | A quarter of `areas`, Zen 5 | 0.89 with kept rows → 1.17 | No: only up to 1 MB |
| Blocks with rows that are read as they fall due | The same | 0.99 → 0.77 | Yes |
| Fetching such a part at once, and not line by line beside the reading | The same | 0.78–0.82 → 0.60–0.65 | Yes |
| Asking for 16 parts' pages back to back, with the simpler prefetches below | The same | 0.75–0.88 → 0.66–0.73 | Yes |
| Kept rows with 21 due in an interval | 10 areas as 8 × 8, Zen 5 | 7.4 by target → 10.0 | No: only from 28 |
| With 42 due, in blocks of 1,954 | 80 areas as 128 × 8, Zen 5 | 6.3 by target → 5.3 | Yes |
| Kept rows with 7 due, in place of a queue | 32 areas, Zen 5 | 0.51 → 0.60 | No |
| Blocks of 652, one for each worker in place of two of 326 | The same | 0.43–0.48 → 0.34–0.45 | It follows from `--threads` |
| Blocks of 652, each shared by two workers | 1,536 × 8, Zen 5: static; learning | 0.31–0.34 → 0.36–0.42; 0.45–0.52 → 0.62–0.73 | No: half of the workers idle in the update |
| Blocks of 1,303, shared by four, all queued | 384 × 32, Zen 3 | 0.60 → 0.81 | No |
| No claiming of others' pieces | The same | 0.80 → 0.99 | No |
| Checking in vectors that no weight needs a second plane | A quarter of `depressing`, no blocks; 32 areas | 0.44–0.51 → 0.37–0.44; no change | Yes |
| Copying a short row whole, and not record by record | 32 areas, Zen 5 | 0.47–0.49 → 0.45–0.49 | Yes: less code |
| Non-temporal or deeper prefetches; fetching a whole ring, or the spikes, ahead | Zen 3; Zen 5 | 0.59 → 0.61; within the noise | No |
| Loads in place of prefetches | Zen 3 | 0.61 → 0.84 | No |
| The sparse feeds in the process's shared rows, on a model with only those | 768 × 16, Zen 5 | 0.34–0.37 → 0.39–0.44, with a tenth fewer deliveries | No |
| Adding to a ring in groups of eight, with the cells loaded first | A quarter of `narrow`, Zen 5 | 0.32–0.43 → 0.35–0.41 | No |

The first version was slower than no blocks on 32 workers, 2.7 against 2.3 in the real-time factor of `areas`. It divided a queue's allowance among all workers, though one writes
nearly all of it, and so added most queues up early into blocks of their own.

Not built: lines that are addressed by the source and hold the synapses themselves. By calculation they would take 8,000 lines in place of 10,700, which is an eighth of all. They
would not hold learning records of 10 bytes well, and those are 80% of the sparse feeds in a learning cortex.

## The choice

`block_size.cpp` adds up rough costs of look-ups, rows, deliveries and meetings, for blocks and for the better of the other two ways. It takes blocks below a ratio of 0.9. On
45 drawn shapes that it was not fitted to (seeds 300 to 344 with a quarter of the neurons, Zen 5), it chose blocks for seven. Their real-time factors fell by 1.19 to 2.0 times. Of the
seven with a ratio from 0.9 to 1.05, two would have gained 8 and 16%, and one would have lost a factor of three. Uniform networks keep the old ways, but for some that
learn over long delays.

So no older way could go. Sharing by source is still the best for a uniform network on many processes, and sharing by target for one on a single machine: forced into blocks,
`large_quiet` took 1.6 times as long, and `bursting_hubs` 1.3.

## Beside 0.5.1

Zen 5, 8 workers, three runs in turns; the range of their median intervals in ms. Whole runs have a quarter of the suite's neurons, and gave equal records. The new rehearsals play
the most loaded rank, which has 3% more deliveries.

| Case | Blocks | 0.5.1 | Now | Gain |
| --- | --- | ---: | ---: | ---: |
| 32 areas, a rank of 768 × 16 | Yes | 0.55–0.64 | 0.40–0.44 | 1.36 |
| The same, learning, with [the new kernel](learning-on-blocks.md) | Yes | 1.40–1.45 | 0.70–0.78 | 1.94 |
| `cortex_4m`, a rank of 768 × 16 | No | 0.45–0.52 | 0.48–0.49 | 1.03 |
| `areas` | Yes | 0.88–0.98 | 0.68–0.79 | 1.31 |
| `learning_areas`, where 0.5.1 has [a cliff](cliffs.md) | Yes | 8.7–9.2 | 1.58–1.94 | 5.5 |
| `many_areas` | Yes | 0.163–0.183 | 0.144–0.165 | 1.09 |
| `narrow` | No | 0.27–0.29 | 0.33–0.34 | 0.85 |
| `one_weight` | No | 0.44–0.59 | 0.43–0.51 | 1.00 |
| `conductances` | No | 0.017–0.020 | 0.017–0.018 | 1.06 |
| `large_quiet` | No | 1.60–1.99 | 1.38–2.04 | 1.23 |

Two more series had `narrow` at 0.92, and 0.6.0 at 0.94. The cause was not found. The aim for the 32 areas was 2, and the static model misses it.

Zen 3, 32 workers, three runs in turns, with a seed on which nothing was tuned; real-time factors. The whole runs' records were equal.

| Case | Blocks | 0.5.1 | Now | Gain | Now as 4 × 8 |
| --- | --- | ---: | ---: | ---: | ---: |
| 32 areas, a rank of 256 × 48 | Yes | 0.68–0.73 | 0.77–0.82 | 0.87 | |
| `areas` | Yes | 2.23–2.57 | 1.57–1.62 | 1.46 | 1.41–1.59 |
| `many_areas` | Yes | 1.57–1.64 | 1.39–1.56 | 1.13 | 0.95–1.02 |
| `narrow` | No | 0.72–0.78 | 0.64–0.71 | 1.12 | |
| `microcircuit` | No | 0.47–0.55 | 0.51–0.59 | 0.91 | |

So on the Zen 3, blocks lose for that rank. A line costs three times as much there, and blocks read about twice the lines of shared rows. The cost model cannot see this, since all
machines must choose alike; `--sharing by-source` gives the old way. Blocks did win there as 384 × 32, with 0.59 against 0.69 ms. Their cost does not grow with the run: in one series, a
rank of 2,560 × 48 with 320 areas took 1.34 ms, and one of 256 × 48 took 1.32.

`areas` took 3.8 GB in place of 4.5, and its slowest 1% of intervals 4.2 to 4.4 ms in place of 6.5 to 10.8. The rank was built in 0.5 s in place of 0.6 to 0.9.

## On idle machines

A rank of 256 × 48 on 24 workers, at 6 Hz, in core-ns an event: medians and ranges of three turns. Each worker has two blocks of 326. On the Zen 5, the learning case
had four turns of 0.5.1, and one turn of the other two columns is left out because a compiler ran beside it (38.9 and 51.0).

| Model | Machine | 0.5.1 | By blocks | By source |
| --- | --- | ---: | ---: | ---: |
| 32 areas | Zen 5 | 8.1 (7.7–10.2) | 7.8 (7.8–7.9) | 8.3 (8.2–8.6) |
| | Zen 3 | 15.1 (14.4–15.3) | 17.3 (15.7–17.7) | 14.4 (13.4–16.9) |
| 32 areas, learning | Zen 5 | 15.0 (14.4–17.1) | 14.7 (11.9–18.3) | 14.1, 15.0 |
| | Zen 3 | 26.8 (25.7–31.4) | 25.3 (24.5–29.9) | 25.0 (23.2–36.2) |
| 320 areas, a rank of 2,560 | Zen 5 | 45.6 (42.0–46.5) | 9.3 (9.1–9.4) | |
| | Zen 3 | 61.1 (60.0–67.2) | 18.7 (17.0–18.8) | |

So blocks make the cost nearly independent of the number of processes, but gain nothing at 256. The gains on 8 workers above came largely from that trial's shape: a rank of 768 has
rows a third as long, which hurts only sharing by source. With one block of 652 for each worker, the Zen 3 took 13.1 (12.7–13.8) static and 22.2 (19.5–22.8) learning.

The cost model had charged 2.5 ns for a hand-over, and now charges 1.4. That leaves the static 32 areas of 256 × 48 with sharing by source, and the other cases of this table with blocks.

The suite's whole runs on the Zen 3, with a new seed and before that change, took 0.71 of 0.5.1's time in the geometric mean, with equal records. `areas` took 0.65, `learning_areas` 0.21,
and `many_areas` 1.10, the worst. After the change, and with another seed, those three took 0.64, 0.21 and 1.09.

## What remains

- **The sparse feeds** have since been [pooled](pooled-feeds.md), and the static 32 areas of 256 × 48 take blocks again.
- **A busy block's update is serial,** and so is the adding of its queue. Its kept rows have since been [shared](meetings.md).
- **Weights that stay doubles** are not given blocks by default, since a queue takes them in three parts.
- **Intervals of one step** lose by the second meeting of the workers, so the cost model rarely gives them blocks.
- **`many_areas` as one process** took 1.5 times as long as with four. That is [mended](meetings.md).

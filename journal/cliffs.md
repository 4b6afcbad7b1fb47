# Cliffs: models that are far slower than their work explains

## How they were found

`bench/suite` writes balanced networks from a few traits, and sets each one's rate by Siegert's formula. It compares the time with a cost model: 3 core-ns for a static
delivery, 4 for a depressing and 8 for a learning one, 1.2 for a neuron's step, and 15 µs for an interval. Those are a Zen 5's costs. All runs here were on 32
vCPUs of a Zen 3, on which the best models take 1.3 to 2 times that. So a cliff there is a ratio above about 4.

In 0.5.1, 29 of 44 drawn models (seeds 100 to 143) were above 4.4, and the worst at 35. A number below is such a seed.
Figures are real-time factors. Unless they have a range they are single runs, which differ by up to a third on that machine.

## The cliffs that were mended

| Cliff | Cause | Before → after, with this change alone |
| --- | --- | --- |
| Wide weights beside any plastic synapse | Each delivery went through four planes: see [wide weights](wide-weights.md). | `cortex_62k_stdp` at a fifth of its size with lognormal weights, 4 × 8: 4.33–4.71 → 0.66–0.70, where 0.4.0 has 0.73–0.84. `sparse_learning` 11.5 → 3.0; `learning_areas` 15.6 → 4.6; 120: 10.5 → 0.9; 102: 0.69 → 0.08 |
| Wide static weights | The same with two planes. | `wide_static` 1.61 → 1.04 |
| Given weights onto `iaf_psc_delta` with plasticity | The same for doubles. | 109: 1.08 → 0.42 |
| Few neurons with many synapses | The default gave a thread to each 1,000 neurons, so 12,500 neurons with 137M synapses got 12 cores. Now 500 synapses count as a neuron. | `wide_learning` 0.73–0.84 → 0.44–0.48 |
| Sharing by source on many workers | It was taken to be free wherever no ring fits. That was measured on 8 workers with one cache. On 32, deliveries cross caches, and each tile reads 32 lanes in each interval, at about 0.6 µs a lane, however empty. | 140: 4.1 → 2.1; 115: 14.1 → 8.5; 106: 3.6 → 2.2; `areas` 2.2 → 1.8; but `sparse_learning` 3.0 → 3.2 |
| Short intervals with many neurons | A window of 15 steps spanned several intervals, so every tile kept its block, and each delivery went to memory. Now the window shrinks until a worker has one tile, or to one interval. Tiles grow by as much, so the queues stay as many. | 115: 8.5 → 6.0; 106: 2.2 → 1.4; 103: 12.2 → 8.4; 140: 2.1 → 1.8 |

Forced to one way, sharing by target won on 28 of 33 models. Sharing by source stays for short rows, as in a rank of 256.

[Large updates](large-updates.md) has the work on the neurons' own time.

## The suite beside both releases

Default options, seed 11, on which nothing was tuned; medians and ranges of three turns. The machine's neighbours were busy, as the wide ranges show. The records were
equal, but for 0.4.0's of `conductances`. Rows with a star are of five turns with seed 12, after the last change to the sums and on a quieter machine; their column for 0.4.0 is from the first series.

| Model | 0.6.0 | 0.5.1 | 0.4.0 |
| --- | --- | --- | --- |
| `narrow` | 0.72 (0.70–0.96) | 0.68 (0.66–0.70) | 0.70 (0.69–0.70) |
| `one_weight` | 0.85 (0.85–0.90) | 0.82 (0.80–0.83) | 0.84 (0.82–0.90) |
| `wide_static` * | 0.74 (0.72–0.81) | 1.39 (1.33–1.56) | 1.42 (1.39–1.54) |
| `narrow_learning` * | 1.46 (1.39–1.52) | 1.43 (1.40–1.47) | 1.50 (1.45–1.69) |
| `wide_learning` * | 0.46 (0.44–0.60) | 0.93 (0.90–1.09) | 1.00 (0.88–1.05) |
| `sparse_learning` | 3.78 (3.68–4.94) | 10.7 (9.65–10.9) | 3.67 (3.43–3.93) |
| `depressing` * | 1.13 (0.97–1.19) | 1.13 (0.93–1.15) | 1.08 (0.96–2.73) |
| `areas` | 1.79 (1.79–2.95) | 2.15 (2.13–2.52) | 2.23 (2.14–2.45) |
| `learning_areas` | 4.14 (3.93–4.14) | 16.8 (14.0–17.3) | 5.35 (4.70–5.67) |
| `many_areas` | 1.58 (1.19–2.05) | 1.36 (1.32–3.45) | 1.20 (1.17–1.21) |
| `large_quiet` | 2.79 (2.63–2.93) | 3.22 (2.92–3.42) | 2.94 (2.80–3.34) |
| `bursting_hubs` | 1.87 (0.93–2.40) | 1.57 (0.88–2.08) | 1.00 (0.97–1.12) |
| `conductances` | 0.69 (0.68–0.70) | 1.15 (0.65–8.97) | 0.62 (0.61–0.64) |

So it is not shown that no model is slower. `narrow` and `one_weight` are 4 to 6% behind 0.5.1, `conductances` is 11% behind 0.4.0's less exact solver, and
`many_areas` and `bursting_hubs` were too noisy to judge. An earlier series had `bursting_hubs` at 0.90, 0.87 and 0.86.

## The suite of 0.7.0

The default layout was behind because [its workers waited for each other](meetings.md). After that was mended, [the suite](figures-of-0.7.0.md#the-suite) took 0.76 of the faster release's time.
The six models that have areas or learn were 1.34 times as fast, **which misses the aim of 1.5.** `sparse_learning` only equals 0.4.0, and **`conductances` is 7% behind** its less exact solver.

The machine was crowded during that series. 0.5.1's 1.80 for `conductances` is probably due to that, and the time ran out before `learning_areas` and `many_areas`. So a second series on a quiet machine had
those two, and three models whose first figures looked disturbed:

| Model | Crowded: 0.7.0 | 0.5.1 | 0.4.0 | Quiet: 0.7.0 | 0.5.1 | 0.4.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `areas` | 2.11 (1.67–2.73) | 4.38 (4.23–5.00) | 3.85 (3.52–5.65) | 1.22 | 2.20 | 2.16 |
| `large_quiet` | 4.45 (4.22–4.73) | 3.75 (3.30–5.16) | 4.18 (3.32–5.29) | 2.95 | 3.29 | 3.24 |
| 700 | 0.92 | 0.49 | | 0.36 (0.36–0.37) | 0.48 (0.47–0.48) | 0.49 (0.49–0.49) |

In the crowded series, `microcircuit` took 0.47 (0.36–1.90), against 1.34 (0.39–1.88) and 0.49 (0.49–0.55). Single runs of 701 and 702 took 0.84 and 1.02 of 0.5.1's time, and about 8 times the cost model.

| Layouts | Quiet, single runs: 1 × 32 | 4 × 8 | 32 × 1 | Crowded, two runs: 1 × 32 | 4 × 8 | 32 × 1 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `areas` | 1.14, 1.21 | 1.19 | 1.47 | 1.14–1.18 | 1.23–1.47 | 2.35–2.87 |
| `learning_areas` | 3.06, 3.22 | 2.83 | 3.56 | 3.19–3.50 | 4.06–4.70 | 3.91–4.24 |
| `many_areas` | 0.84, 0.87 | 0.80 | 0.90 | 1.30–1.30 | 0.82–1.09 | 0.97–1.07 |
| `sparse_learning`; quiet by source and by target | 3.07, 3.09 | 2.74 | 3.16 | 4.57–4.62 | 4.62–4.72 | 3.60–6.64 |
| `wide_static` | | | | 0.73–1.75 | 0.67–1.67 | 0.82–1.52 |
| `large_quiet` | | | | 2.49–3.75 | 2.02–2.55 | 2.94–3.08 |

Seeds 500 to 545 were rehearsed as a rank of 8 × 4 on a Zen 5. Four of the 46 took 2.0 to 2.6 times the cost model in their median interval (509, 519, 525 and 537), and were not looked into. That
shape has a worker's true load, but not the waiting of 32.

## The gains of 0.7.1

One build could switch each change off, and all variants gave equal records. Each figure is one short run, and equal runs differ by up to a tenth.

| Cliff | Cause and mend | Without → with this change |
| --- | --- | --- |
| Sums with one plane, as one process | Workers' blocks of sums lay side by side, and now have a gap of up to 16 rows. Smaller tiles had made the update slower, and 32 processes did not suffer. So the likely cause is the stride prefetcher, which runs past a block's last row into another worker's. | `large_quiet` 2.99 → 2.18, and 2.50 with four rows; `many_areas` 1.03 → 0.82; `areas` 1.12, 1.21 → 1.02; 537: 1.51 → 1.19; `one_weight` 0.70, 0.73 → 0.65, 0.68 |
| Wide weights in queues | The check beside each addition took as long as the addition. Now the processor's flag tells whether a batch has rounded, and a log of the old sums undoes that rare batch. | A small loop on a Zen 5: 1.64 → 0.84 ns; the update of `learning_areas` 0.80, 0.82 → 0.66, 0.67, which is 5% of the run; that of `wide_static` 0.26, 0.26 → 0.17, 0.21 |
| Depressing synapses | All lines were asked for in one burst, and the traces of a few rows filled no vector. Mending only the traces gained nothing. | `depressing` 0.88, 0.92 → 0.80, 0.81 |
| Bursts | Workers queued for the lock of the pool of chunks. They now take more at once the more they have used. | The deliveries of 537: 0.52, 0.55 → 0.28, 0.30; its whole runs 1.26, 1.38 → 1.00, 1.32 |
| Learning at high rates over long delays | A target that fired twice within a delay cost cache misses one after the other. They are now asked for together. | A quarter of 907 on four busy cores of a Zen 5: 69, 90, 97 → 56, 58, 69 |
| Blocks beside a small ring | The cost model took histories to be far from 2,048 neurons a thread. Now that is 4,096. | 120,000 learning neurons with one delay: 2.20, 2.20 → 1.83, 1.87 |
| No blocks beside a ring of 3 MB | A learning model now counts on a ring only up to 2.5 MB. | 60,000 with delays up to 10 ms: 1.94, 2.05, 2.50 → 1.56, 1.71, 1.83; 48,000 with 20 ms, which now get blocks too: 1.43 → 1.45, 1.67 |

Beside 0.4.0, with the new seed 47, in three turns, of which `many_areas` had two. The machine was crowded during the rows with a star, which probably flatters them. The suite's other models
and 0.5.1 were not timed in this series.

| Model | 0.7.1 | 0.4.0 | Ratio |
| --- | ---: | ---: | ---: |
| `narrow_learning` | 1.41 (1.40–1.48) | 1.69 (1.53–1.69) | 0.83 |
| `wide_learning` | 0.43 (0.43–0.43) | 0.97 (0.93–1.00) | 0.44 |
| `sparse_learning` | 3.69 (3.67–4.04) | 4.52 (4.34–4.57) | 0.82 |
| `areas` * | 1.52 (1.38–1.78) | 3.45 (2.97–3.90) | 0.44 |
| `learning_areas` * | 4.12 (3.74–5.99) | 7.22 (5.33–9.25) | 0.57 |
| `many_areas` * | 0.84 (0.82–0.87) | 1.66 (1.61–1.71) | 0.51 |

That is 1.7 times as fast in the geometric mean, and 1.6 times by each program's best run.

### Whether the engine picks the faster way

On the new seeds 900 to 915, forcing blocks never gained more than 6%, and lost up to a factor of 2.5. The two that have blocks by default were not tried without. Ranks of 256 × 48 on 24 workers took these core-ns an event:

| Model | By source | By blocks | The default |
| --- | ---: | ---: | --- |
| 32 areas | 12.5 | 9.3 | Blocks |
| 32 areas, learning | 21.7 | 16.0 | Blocks |
| `hpc_4m` | 22.7 | 21.9 | By source |
| `cortex_4m` | 10.4 | 14.9 | By source |

No way could be deleted. Without kept rows `areas` took 1.54 in place of 1.19, and without the pool `sparse_learning` in blocks took 3.29 in place of 2.45. Splitting batches by window
made no difference with AVX2, but was not timed with AVX-512, so it stays.

## What did not work

| Change | Outcome |
| --- | --- |
| The flag for rounding also in a worker's ring | The deliveries of `depressing` took 0.78 in place of 0.73 and 0.74, and the learning models gained nothing. |
| Unrolling the update's 15 steps, so that no load has a long stride | No gain on six models, once the gaps were there. |
| Blocks of 512 or 2,048 | 512 lost 10 to 30%. 2,048 gained up to 6% on `learning_areas`, and lost 14% on `many_areas`. |
| Rings of 4 MB for blocks | `areas` 1.19 → 1.87 |
| Sharing `sparse_learning` by source, or in blocks | By source 2.90 against 2.80. Blocks won 10 and 16% in two series, and nothing in two others. |
| Prefetching the cells of kept rows or of small rings; other leads | No gain, or a loss. |

A ring of at most 1 MB in place of 3, for a Zen 3's smaller cache, made 120 a quarter faster, but `one_weight` and `bursting_hubs` 1.5 to 1.9 times as slow. The limit stays.

## What remains

| Cliff | Seen | Likely cause |
| --- | --- | --- |
| The default layout | `sparse_learning`, `large_quiet`, `many_areas` and 537 take 20 to 40% longer than as 4 × 8, which misses the aim of 15%. `areas` and `learning_areas` are level. | Deliveries cross more caches, and one thread logs and records all spikes. |
| Intervals of one step | No change was aimed at `conductances`, which was 7% behind 0.4.0. | Its solver is more exact. A quarter of its time is waiting. |
| Few deliveries for each neuron | 519: 6 times; 525 and 537: 4 to 5; 509: 2.5 | The cost model's step is too cheap for sums in two planes (519), drawn time constants (525), and 12,000 neurons a worker with bursts (537). |
| Many small areas, and sparse learning | `many_areas` takes 3.6 to 4.5 times the cost model, and `sparse_learning` 5. | Short rows, and a neuron's step of 3 ns. |
| Over a million neurons with an interval of one step | 124: 20 times | All state goes through memory in each step. |
| Long delays with few synapses for each source | 103: 8 times | Thousands of short queues. |
| Learning with delays of 40 ms | 908: 7 times; 907, before its mend: 10 | Long queues, whose pages a short run must first touch, and deep histories. |
| Weights that stay doubles, with plasticity | 109: 5 times; 125, with a million neurons and long delays: 20 | Two sums for each delivery, and three parts in a queue. |

# Fast on inputs that nothing was tuned for

## The problem

All tuning had used four cortical models. `bench/features` times every feature at two sizes, so that the worst gap shows.
Figures are wall time at 1×4 on a machine under heavy other load, where one figure can move by a factor of two; each gain was
therefore also confirmed in a profile. Every record was compared with that of release 0.1.0.

## Gaps and what closed them

| Case | Cause | Change | Before | After |
| --- | --- | --- | ---: | ---: |
| 1,000 static types, a delivery | A row, and its cache misses, for each synapse | Equal types share a row | 15.6 ns | 1.2 ns |
| `weights` of one of 100 types, a row | All types were drawn in full and sorted, one target at a time | Other types are only counted, 64 targets at a time | 5,540 ns | 641 ns |
| Generators with drawn delays, a neuron's step | Every target searched the spike times | Targets sorted by delay | 50 ns | 8.1 ns |
| Saving 40M STDP weights shared by source | Every worker scanned all rows, eight times | Workers scan a part each | 3.5 s | 0.6 s |
| Sparse `fixed_total_number`, a synapse | See [random-draws.md](random-draws.md) | | 105 ns | 35 ns |
| An edge file, a row | See [edge-files.md](edge-files.md) | | 365 ns | 177 ns |
| Resuming 100 `tsodyks2` types, a synapse | Each type's rows walked through all types' traces | Traces are listed by type | 74 ns | 30 ns |
| Python's arrays of 100M spikes | The whole export was held beside them | They grow in place | 71 ns, 2.4 GB | 24 ns, 1.7 GB |
| 100 `tsodyks2` types, a run | Scalar exponentials | Vectors | 2.9 s | 2.6 s |

## Sharing rows

An audit needs each delivery's own type. Not merging under `--audit` would have cost no memory, but the audit would then check
another path than the one in use. So it lists each slot's type, in 2 bytes. Types without a source in common are left apart: they
gain little, and an audit of `cortex_4m` would take 344 MB more in each process. `--compression off` never merges, so both sides
can be selected.

## What failed, and what is left

- **Exponentials looked like a quarter of the time** with 100 `tsodyks2` types. Vectors gained half of that: the rest was the cache miss
  on each row's trace, which the profile had charged to them. A row for all types needs either 16 bytes of state for each synapse or
  a dense table of traces for each source. Neither was built.
- **Delays of up to 1 s** seemed eight times slower than short ones. Most of that was the first touch of 4 GB of queues, which is
  very slow on a virtual machine whose host has not yet backed the pages. Holding back spikes instead of deliveries would save that
  memory, but a checkpoint stores pending sums, and would need them all the same.
- **Saving pending input without branches** cut its samples to about half where cells are dense, and 1.5 times as many where nearly all
  are zero. The dense case is the one that takes seconds.
- **Model files are parsed three times**, at about 40 ns a byte: to check them, to copy them, and to prove that the copy can be
  resumed. That stays.

## All three interfaces, in 0.4.0

The three long tables are one pass of `features.py` at d7055b1, with four threads of a busy virtual machine of 32 cores; the gaps are of an earlier pass. Every answer was right. Times are wall time
for a unit, and one figure can move by a factor of two. The large input is ten times the small one.

### Gaps that were closed

| Case | Cause | Change | Before | After |
| --- | --- | --- | ---: | ---: |
| A short `Simulate` | Each started the program | See [pynest-scripts.md](pynest-scripts.md#many-short-simulates) | 155 ms | 9.4 ms |
| The same with `V_m` read | The same | See [pynest-scripts.md](pynest-scripts.md#reading-the-state) | 233 ms | 18 ms |
| `weights` in Python, a row | NumPy parsed the CSV | A binary form, with the reader of the spikes | 609 ns (603–650) | 150 ns (149–169) |
| `traces` of a multimeter, a row | The same | | 453 ns (445–499) | 67 ns (64–67) |
| `traces` of a `weight_sampler`, a row | The same | | 713 ns (713–769) | 227 ns (217–246) |
| `Connect` with arrays, a synapse | Ids were sorted three times to learn their roles, and every delay was printed anew | Ids are marked in a table, and a value that repeats is printed once | 1,790 ns | 969 ns |
| `fixed_outdegree`, a synapse | The same | | 1,440 ns | 777 ns |
| `add_edges`, a synapse | The second of those | | 1,660 ns | 1,000 ns |
| `set` and `get` of `V_m`, a neuron | Type checks for each number of an array | The array is printed at once | 10.0 µs | 8.1 µs |

The figures with a range are of three turns with 10M rows, whose arrays were equal. But for `V_m`, the others are single passes, so the last gain is within the noise. In a profile, printing the array had been 40% of that case.

### Gaps that are left

| Case | Figure | Where the time goes |
| --- | --- | --- |
| A `Simulate` after a change | 200 ms, where NEST takes 30 | See [pynest-scripts.md](pynest-scripts.md#a-change-before-each-call). |
| Edge arrays in Python | 1,000 ns a row; the command takes 350 to 420 | Python prints the CSV. |
| Parameters as lists | 8 µs a neuron with three values | At least half is the TOML parser. |
| The library's tables for 100 types, all from every source | 21 to 28 ns a synapse, against 5 to 7 for two types | A row for nearly every synapse; see [table-layout.md](table-layout.md#building-many-types). |
| `run()` on another layout, or as a branch | Twice a resume's time | A sixth of all samples is the sorting of items' entries. |
| Delays of up to 1 s | Growth 2.2; 1.6 as the best of three | 40% is the kernel clearing 3.6 GB of new pages. |
| Neurons with time constants of their own | Growth 2.2; 1.6 as the best of three | Not profiled. |
| 100 `spike_generator`s with drawn delays | Growth 1.9; 1.3 as the best of three | 63% is `Drive::add_by_delay`. |
| `static_synapse`, a delivery | Growth 1.5, also as the best of three | Not profiled. |

### The command line

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | Growth |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| fixed_indegree | synapse built | 4e+07 | 24.3 ns | 7.71 ns | 0.32 | 39 | 321 | 0.82 |
| fixed_indegree, no multapses | synapse built | 4e+07 | 25.4 ns | 13.6 ns | 0.53 | 39 | 319 | 0.82 |
| fixed_indegree, truncated lognormal delays | synapse built | 4e+07 | 30.7 ns | 14.7 ns | 0.48 | 45 | 321 | 0.71 |
| fixed_total_number | synapse built | 4e+07 | 24 ns | 8 ns | 0.33 | 39 | 320 | 0.82 |
| fixed_total_number, no multapses | synapse built | 4e+07 | 29.5 ns | 14.1 ns | 0.48 | 40 | 319 | 0.80 |
| fixed_total_number, sparse | synapse built | 1e+07 | 156 ns | 55.5 ns | 0.36 | 59 | 460 | 0.78 |
| pairwise_bernoulli | synapse built | 4e+07 | 29.1 ns | 13.5 ns | 0.46 | 39 | 319 | 0.81 |
| pairwise_bernoulli, sparse | synapse built | 1e+07 | 108 ns | 38.2 ns | 0.35 | 60 | 460 | 0.77 |
| one_to_one | synapse built | 2e+06 | 610 ns | 177 ns | 0.29 | 90 | 780 | 0.87 |
| all_to_all | synapse built | 4e+07 | 24.1 ns | 9.02 ns | 0.37 | 37 | 256 | 0.69 |
| from_file | synapse built | 1e+07 | 446 ns | 375 ns | 0.84 | 38 | 390 | 1.04 |
| iaf_psc_exp | neuron step | 1.2e+09 | 0.375 ns | 0.782 ns | 2.09 | 30 | 67 | 0.23 |
| iaf_psc_alpha | neuron step | 1.2e+09 | 0.668 ns | 0.778 ns | 1.16 | 29 | 74 | 0.25 |
| iaf_psc_delta | neuron step | 1.2e+09 | 0.613 ns | 0.728 ns | 1.19 | 27 | 64 | 0.24 |
| iaf_cond_exp | neuron step | 1.2e+09 | 1.15 ns | 1.57 ns | 1.37 | 33 | 73 | 0.22 |
| iaf_psc_alpha, own time constants | neuron step | 1.2e+09 | 1.29 ns | 1.66 ns | 1.28 | 33 | 100 | 0.31 |
| poisson_generator, 10 Hz | neuron step | 1.2e+09 | 0.615 ns | 1.07 ns | 1.74 | 29 | 73 | 0.26 |
| poisson_generator, 8 kHz | neuron step | 1.2e+09 | 0.845 ns | 0.871 ns | 1.03 | 27 | 75 | 0.27 |
| poisson_generator, 1 MHz | neuron step | 1.2e+09 | 1.57 ns | 1.83 ns | 1.16 | 28 | 75 | 0.26 |
| inhomogeneous_poisson_generator | neuron step | 1.2e+09 | 0.861 ns | 1.06 ns | 1.24 | 28 | 83 | 0.29 |
| dc_generator | neuron step | 1.2e+09 | 0.685 ns | 1.01 ns | 1.47 | 30 | 75 | 0.25 |
| step_current_generator | neuron step | 1.2e+09 | 0.47 ns | 1.05 ns | 2.24 | 29 | 80 | 0.27 |
| noise_generator | neuron step | 1.2e+09 | 1.08 ns | 1.1 ns | 1.02 | 30 | 80 | 0.27 |
| spike_generator | neuron step | 1.2e+08 | 6.65 ns | 14.2 ns | 2.14 | 20 | 98 | 0.50 |
| parrot_neuron | delivery | 2.4e+07 | 34.5 ns | 37.2 ns | 1.08 | 34 | 81 | 0.24 |
| static_synapse | synapse built | 4e+07 | 27.8 ns | 11.6 ns | 0.42 | 40 | 340 | 0.84 |
| static_synapse | delivery | 2.9e+08 | 1.07 ns | 1.89 ns | 1.76 | 40 | 340 | 0.84 |
| tsodyks2_synapse | synapse built | 4e+07 | 23.9 ns | 14.4 ns | 0.60 | 53 | 356 | 0.68 |
| tsodyks2_synapse | delivery | 2.9e+08 | 2.09 ns | 2.7 ns | 1.29 | 53 | 356 | 0.67 |
| stdp_pl_synapse_hom | synapse built | 4e+07 | 28.1 ns | 24.5 ns | 0.87 | 78 | 549 | 0.70 |
| stdp_pl_synapse_hom | delivery | 3.1e+08 | 3.88 ns | 4.17 ns | 1.08 | 78 | 549 | 0.70 |
| 1,000 static types | synapse built | 4e+07 | 59.8 ns | 14.9 ns | 0.25 | 44 | 346 | 0.78 |
| 1,000 static types | delivery | 2.9e+08 | 1.06 ns | 1.18 ns | 1.11 | 44 | 346 | 0.78 |
| 100 tsodyks2 types | synapse built | 4e+07 | 46.8 ns | 17.3 ns | 0.37 | 79 | 736 | 0.93 |
| 100 tsodyks2 types | delivery | 2.9e+08 | 6.36 ns | 5.66 ns | 0.89 | 79 | 736 | 0.92 |
| 100 STDP types | synapse built | 4e+07 | 58.1 ns | 33.3 ns | 0.57 | 105 | 975 | 0.92 |
| 100 STDP types | delivery | 3.1e+08 | 10.1 ns | 10.3 ns | 1.01 | 105 | 975 | 0.92 |
| delays of one step | delivery | 2.9e+08 | 1.46 ns | 0.781 ns | 0.54 | 32 | 262 | 0.81 |
| delays from 0.1 to 20 ms | delivery | 2.9e+08 | 1.76 ns | 2.02 ns | 1.15 | 48 | 413 | 0.86 |
| delays from 1.5 ms to 1 s | delivery | 1.5e+09 | 2.11 ns | 3.82 ns | 1.81 | 370 | 3490 | 0.94 |
| 500 populations, 10,000 projections | synapse built | 4e+07 | 50.7 ns | 36.4 ns | 0.72 | 44 | 383 | 0.87 |
| 500 populations, 10,000 projections | delivery | 3e+08 | 1.08 ns | 1.66 ns | 1.53 | 44 | 383 | 0.85 |
| the same by fixed_total_number | synapse built | 4e+07 | 41.6 ns | 25.3 ns | 0.61 | 44 | 383 | 0.88 |
| 20,000 populations of one, with generators | synapse built | 2e+06 | 2020 ns | 1660 ns | 0.82 | 34 | 186 | 0.55 |
| 20,000 populations of one, with generators | neuron step | 6.3e+07 | 1.33 ns | 2.01 ns | 1.51 | 34 | 186 | 0.79 |
| parameters as lists | neuron built | 2e+05 | 12200 ns | 7890 ns | 0.65 | 25 | 92 | 0.36 |
| start-up | run | 1 | 44.6 ms | 50.9 ms | 1.14 | 19 | 19 | 1.00 |
| reference | synapse built | 4e+07 | 22.1 ns | 16 ns | 0.73 | 71 | 537 | 0.75 |
| reference | delivery | 9e+07 | 10.7 ns | 18.9 ns | 1.76 | 71 | 537 | 0.75 |
| resume, static | synapse | 4e+07 | 19.3 ns | 15.6 ns | 0.81 | 39 | 327 | 0.83 |
| resume, STDP, whole | synapse | 4e+07 | 48.1 ns | 28.3 ns | 0.59 | 77 | 615 | 0.80 |
| resume, STDP, brief | synapse | 4e+07 | 54 ns | 40.8 ns | 0.75 | 71 | 575 | 0.81 |
| resume, 100 tsodyks2 types | synapse | 4e+07 | 66.6 ns | 44.9 ns | 0.67 | 95 | 964 | 1.01 |
| branch, STDP | synapse | 4e+07 | 80.9 ns | 85.2 ns | 1.05 | 61 | 323 | 0.53 |
| weights, static | row | 1e+07 | 220 ns | 150 ns | 0.68 | 21 | 21 | 0.10 |
| weights, STDP | row | 1e+07 | 220 ns | 151 ns | 0.68 | 21 | 21 | 0.10 |
| weights, one of 100 types | row | 1e+05 | 4590 ns | 1270 ns | 0.28 | 19 | 19 | 0.10 |
| recording | spike | 1e+08 | 35.1 ns | 23.1 ns | 0.66 | 30 | 63 | 0.21 |
| spikes, text | spike | 1e+08 | 12.7 ns | 7.26 ns | 0.57 | 18 | 18 | 0.10 |
| spikes, nest | spike | 1e+08 | 12.9 ns | 5.81 ns | 0.45 | 17 | 18 | 0.10 |
| spikes, gdf | spike | 1e+08 | 13.1 ns | 5.98 ns | 0.46 | 18 | 18 | 0.10 |
| spikes, binary | spike | 1e+08 | 6.53 ns | 3.85 ns | 0.59 | 18 | 18 | 0.10 |
| spikes, sonata | spike | 1e+08 | 47.8 ns | 57.4 ns | 1.20 | 32 | 33 | 0.10 |
| plot, SVG | spike | 1e+08 | 15.4 ns | 6.35 ns | 0.41 | 26 | 26 | 0.10 |
| plot, PNG | spike | 1e+08 | 40.9 ns | 8.96 ns | 0.22 | 42 | 42 | 0.10 |
| compare | spike | 1e+08 | 5.89 ns | 4.36 ns | 0.74 | 18 | 17 | 0.10 |
| multimeter | sample | 1e+07 | 106 ns | 26.5 ns | 0.25 | 28 | 46 | 0.16 |
| traces, csv | sample | 1e+07 | 109 ns | 78.3 ns | 0.72 | 18 | 18 | 0.10 |
| traces, nest | sample | 1e+07 | 107 ns | 56.3 ns | 0.53 | 18 | 18 | 0.10 |
| plan | synapse | 6.4e+08 | 0.542 ns | 0.0478 ns | 0.09 | 18 | 18 | 0.10 |
| rehearse | synapse | 4e+07 | 98 ns | 80.6 ns | 0.82 | 49 | 301 | 0.61 |

### Python

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | Growth |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| spikes | spike | 1e+08 | 29.6 ns | 66.3 ns | 2.24 | 205 | 1735 | 0.85 |
| iter_spikes | spike | 1e+08 | 36.3 ns | 32 ns | 0.88 | 171 | 171 | 0.10 |
| to_neo | neuron | 4e+04 | 58700 ns | 98800 ns | 1.68 | 106 | 264 | 0.25 |
| weights | row | 1e+07 | 200 ns | 180 ns | 0.90 | 75 | 435 | 0.58 |
| traces | sample | 1e+07 | 120 ns | 80.6 ns | 0.67 | 64 | 280 | 0.44 |
| run from edge arrays | synapse | 1e+07 | 1340 ns | 1630 ns | 1.22 | 122 | 701 | 0.57 |
| run from many sections | projection | 1e+04 | 0.145 ms | 78800 ns | 0.54 | 37 | 52 | 0.14 |
| resume and branch | synapse | 4e+07 | 64.1 ns | 30.7 ns | 0.48 | 35 | 279 | 0.79 |
| PyNEST, a rule | synapse | 4e+07 | 24.7 ns | 7.49 ns | 0.30 | 36 | 116 | 0.32 |
| PyNEST, a listed rule | synapse | 1e+07 | 1220 ns | 1030 ns | 0.84 | 95 | 607 | 0.64 |
| PyNEST, Connect with arrays | synapse | 1e+07 | 674 ns | 1210 ns | 1.80 | 159 | 1088 | 0.68 |
| PyNEST, a Connect for each neuron | call | 1e+04 | 0.338 ms | 0.248 ms | 0.73 | 40 | 73 | 0.18 |
| PyNEST, a Create for each neuron | call | 1e+04 | 0.29 ms | 0.183 ms | 0.63 | 39 | 66 | 0.17 |
| PyNEST, set and get | neuron | 1e+06 | 11400 ns | 8960 ns | 0.79 | 53 | 199 | 0.37 |
| PyNEST, GetConnections | synapse | 1e+07 | 760 ns | 1220 ns | 1.60 | 200 | 1713 | 0.86 |
| PyNEST, spikes in memory | spike | 1e+07 | 439 ns | 649 ns | 1.48 | 133 | 1028 | 0.77 |
| PyNEST, spikes in files | spike | 1e+07 | 1270 ns | 718 ns | 0.56 | 182 | 1429 | 0.79 |
| PyNEST, a multimeter | sample | 1e+07 | 330 ns | 424 ns | 1.29 | 139 | 1079 | 0.77 |
| PyNEST, short Simulates | call | 2e+02 | 48.9 ms | 9.26 ms | 0.19 | 40 | 73 | 0.18 |
| PyNEST, short Simulates, with new input | call | 2e+02 | 228 ms | 311 ms | 1.36 | 41 | 82 | 0.20 |
| PyNEST, short Simulates, reading V_m | call | 2e+02 | 77.6 ms | 14.4 ms | 0.19 | 40 | 82 | 0.20 |

### The library

A delivery includes its frames. An exchange is among four processes, and its spikes are those of one interval.

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | Growth |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| a visitor | synapse built | 8e+07 | 5.75 ns | 4.23 ns | 0.74 | 81 | 698 | 0.86 |
| a visitor | delivery | 6.1e+05 | 3.58 ns | 2.31 ns | 0.64 | 81 | 698 | 0.86 |
| compression on | synapse built | 8e+07 | 5.48 ns | 3.95 ns | 0.72 | 79 | 698 | 0.89 |
| compression on | delivery | 6.1e+05 | 3.73 ns | 2.19 ns | 0.59 | 79 | 698 | 0.89 |
| compression off | synapse built | 8e+07 | 4.12 ns | 3.47 ns | 0.84 | 96 | 848 | 0.88 |
| compression off | delivery | 6.1e+05 | 5.19 ns | 3.86 ns | 0.74 | 96 | 848 | 0.88 |
| shared by target | synapse built | 8e+07 | 3.63 ns | 3.53 ns | 0.97 | 81 | 722 | 0.89 |
| shared by target | delivery | 6.1e+05 | 6.09 ns | 5.42 ns | 0.89 | 81 | 722 | 0.89 |
| shared by source | synapse built | 8e+07 | 7.66 ns | 7.21 ns | 0.94 | 79 | 698 | 0.88 |
| shared by source | delivery | 6.1e+05 | 4.54 ns | 5.57 ns | 1.22 | 79 | 698 | 0.88 |
| 100 types | synapse built | 8e+07 | 29.4 ns | 39.6 ns | 1.35 | 172 | 1818 | 1.06 |
| 100 types | delivery | 6.1e+05 | 20.8 ns | 11.9 ns | 0.57 | 172 | 1818 | 1.05 |
| read_rows and SharedQueues | synapse built | 8e+07 | 8.78 ns | 4.58 ns | 0.52 | 80 | 708 | 0.88 |
| read_rows and SharedQueues | delivery | 6.1e+05 | 5.69 ns | 5.39 ns | 0.95 | 80 | 708 | 0.88 |
| Dispatcher::deliver | synapse built | 8e+07 | 14.3 ns | 7.05 ns | 0.49 | 91 | 781 | 0.86 |
| Dispatcher::deliver | delivery | 6.1e+05 | 8.6 ns | 8.76 ns | 1.02 | 91 | 781 | 0.86 |
| Dispatcher::deliver_split | synapse built | 8e+07 | 12 ns | 6.83 ns | 0.57 | 91 | 782 | 0.86 |
| Dispatcher::deliver_split | delivery | 6.1e+05 | 5.6 ns | 6.8 ns | 1.21 | 91 | 782 | 0.86 |
| Order::canonical | synapse built | 8e+07 | 10 ns | 6.19 ns | 0.62 | 90 | 780 | 0.87 |
| Order::canonical | delivery | 6.1e+05 | 16.2 ns | 13.1 ns | 0.81 | 90 | 780 | 0.87 |
| OwnOrderDispatcher | synapse built | 8e+07 | 11.3 ns | 10.8 ns | 0.95 | 124 | 1104 | 0.89 |
| OwnOrderDispatcher | delivery | 6.1e+05 | 10.3 ns | 11.4 ns | 1.11 | 124 | 1104 | 0.89 |
| SortedDispatcher | synapse built | 8e+07 | 2.69 ns | 2.55 ns | 0.95 | 174 | 1735 | 1.00 |
| SortedDispatcher | delivery | 6.1e+05 | 8.78 ns | 4.81 ns | 0.55 | 174 | 1735 | 1.00 |
| SortedDispatcher by deadline | synapse built | 8e+07 | 4.64 ns | 4.52 ns | 0.97 | 176 | 1754 | 1.00 |
| SortedDispatcher by deadline | delivery | 6.1e+05 | 11.7 ns | 5.08 ns | 0.43 | 176 | 1754 | 1.00 |
| SortedDispatcher and InputSums | synapse built | 8e+07 | 2.35 ns | 2.58 ns | 1.10 | 176 | 1755 | 1.00 |
| SortedDispatcher and InputSums | delivery | 6.1e+05 | 4.77 ns | 5.14 ns | 1.08 | 176 | 1755 | 1.00 |
| exchange over shared memory | spike | 4e+04 | 45.1 ns | 15.3 ns | 0.34 | 16 | 16 | 0.10 |
| exchange over TCP | spike | 4e+04 | 32 ns | 13.2 ns | 0.41 | 16 | 16 | 0.10 |
| exchange over TCP, routed | spike | 4e+04 | 21.6 ns | 13.2 ns | 0.61 | 16 | 16 | 0.10 |
| exchange over MPI | spike | 4e+04 | 12.1 ns | 9.55 ns | 0.79 | 20 | 21 | 0.10 |
| run() | spike recorded | 3e+07 | 22.1 ns | 11.9 ns | 0.54 | 190 | 509 | 0.27 |
| run() | item saved | 4e+06 | 390 ns | 415 ns | 1.06 | 190 | 509 | 0.27 |
| run() | item resumed | 4e+06 | 940 ns | 728 ns | 0.77 | 190 | 509 | 0.27 |
| run() | item resumed on another layout | 4e+06 | 1560 ns | 1340 ns | 0.86 | 190 | 509 | 0.27 |
| run() | item branched | 4e+06 | 1530 ns | 1430 ns | 0.93 | 190 | 509 | 0.27 |
| run() | spike read | 3e+07 | 4.66 ns | 4.16 ns | 0.89 | 190 | 509 | 0.27 |

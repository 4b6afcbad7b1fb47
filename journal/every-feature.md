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

One pass of `features.py`, with four threads of a virtual machine of 32 cores whose load was 8 to 30. Every answer was right. Times are wall time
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
| fixed_indegree | synapse built | 4e+07 | 24.6 ns | 14.9 ns | 0.61 | 39 | 319 | 0.82 |
| fixed_indegree, no multapses | synapse built | 4e+07 | 24.2 ns | 13.1 ns | 0.54 | 39 | 321 | 0.83 |
| fixed_indegree, truncated lognormal delays | synapse built | 4e+07 | 36.1 ns | 21 ns | 0.58 | 45 | 323 | 0.72 |
| fixed_total_number | synapse built | 4e+07 | 23 ns | 11.4 ns | 0.50 | 39 | 321 | 0.82 |
| fixed_total_number, no multapses | synapse built | 4e+07 | 29.1 ns | 16.4 ns | 0.56 | 38 | 320 | 0.83 |
| fixed_total_number, sparse | synapse built | 1e+07 | 157 ns | 60.8 ns | 0.39 | 59 | 459 | 0.77 |
| pairwise_bernoulli | synapse built | 4e+07 | 26 ns | 14.5 ns | 0.56 | 39 | 322 | 0.83 |
| pairwise_bernoulli, sparse | synapse built | 1e+07 | 112 ns | 38.3 ns | 0.34 | 60 | 459 | 0.77 |
| one_to_one | synapse built | 2e+06 | 594 ns | 163 ns | 0.27 | 89 | 767 | 0.86 |
| all_to_all | synapse built | 4e+07 | 21.4 ns | 6.34 ns | 0.30 | 37 | 256 | 0.69 |
| from_file | synapse built | 1e+07 | 287 ns | 424 ns | 1.48 | 37 | 390 | 1.06 |
| iaf_psc_exp | neuron step | 1.2e+09 | 5.61 ns | 1.17 ns | 0.21 | 28 | 65 | 0.24 |
| iaf_psc_alpha | neuron step | 1.2e+09 | 0.815 ns | 0.689 ns | 0.85 | 29 | 73 | 0.25 |
| iaf_psc_delta | neuron step | 1.2e+09 | 0.65 ns | 0.712 ns | 1.09 | 27 | 64 | 0.24 |
| iaf_cond_exp | neuron step | 1.2e+09 | 0.992 ns | 1.08 ns | 1.09 | 32 | 71 | 0.22 |
| iaf_psc_alpha, own time constants | neuron step | 1.2e+09 | 0.63 ns | 1.4 ns | 2.22 | 32 | 100 | 0.31 |
| poisson_generator, 10 Hz | neuron step | 1.2e+09 | 1.77 ns | 1.37 ns | 0.77 | 27 | 72 | 0.27 |
| poisson_generator, 8 kHz | neuron step | 1.2e+09 | 2.29 ns | 1.09 ns | 0.47 | 27 | 73 | 0.27 |
| poisson_generator, 1 MHz | neuron step | 1.2e+09 | 12.7 ns | 4.14 ns | 0.33 | 27 | 73 | 0.27 |
| inhomogeneous_poisson_generator | neuron step | 1.2e+09 | 0.758 ns | 1.02 ns | 1.35 | 28 | 83 | 0.29 |
| dc_generator | neuron step | 1.2e+09 | 0.905 ns | 0.752 ns | 0.83 | 30 | 75 | 0.25 |
| step_current_generator | neuron step | 1.2e+09 | 0.814 ns | 0.977 ns | 1.20 | 29 | 80 | 0.27 |
| noise_generator | neuron step | 1.2e+09 | 0.883 ns | 0.931 ns | 1.05 | 29 | 80 | 0.27 |
| spike_generator | neuron step | 1.2e+08 | 6.79 ns | 13.2 ns | 1.94 | 20 | 97 | 0.48 |
| parrot_neuron | delivery | 2.4e+07 | 40.6 ns | 23.2 ns | 0.57 | 34 | 85 | 0.25 |
| static_synapse | synapse built | 4e+07 | 22.8 ns | 8.35 ns | 0.37 | 39 | 344 | 0.89 |
| static_synapse | delivery | 2.9e+08 | 0.96 ns | 1.46 ns | 1.52 | 39 | 344 | 0.88 |
| tsodyks2_synapse | synapse built | 4e+07 | 22.7 ns | 9.21 ns | 0.41 | 52 | 356 | 0.68 |
| tsodyks2_synapse | delivery | 2.9e+08 | 3.85 ns | 4.32 ns | 1.12 | 52 | 356 | 0.68 |
| stdp_pl_synapse_hom | synapse built | 4e+07 | 26.2 ns | 23.8 ns | 0.91 | 78 | 549 | 0.70 |
| stdp_pl_synapse_hom | delivery | 3.1e+08 | 5.53 ns | 6.93 ns | 1.25 | 78 | 549 | 0.70 |
| 1,000 static types | synapse built | 4e+07 | 76.3 ns | 21.6 ns | 0.28 | 44 | 351 | 0.79 |
| 1,000 static types | delivery | 2.9e+08 | 3.06 ns | 2.52 ns | 0.82 | 44 | 351 | 0.79 |
| 100 tsodyks2 types | synapse built | 4e+07 | 69 ns | 27.5 ns | 0.40 | 79 | 736 | 0.94 |
| 100 tsodyks2 types | delivery | 2.9e+08 | 18.9 ns | 8.98 ns | 0.48 | 79 | 736 | 0.93 |
| 100 STDP types | synapse built | 4e+07 | 47 ns | 32.9 ns | 0.70 | 103 | 972 | 0.94 |
| 100 STDP types | delivery | 3.1e+08 | 12.9 ns | 11.3 ns | 0.88 | 103 | 972 | 0.94 |
| delays of one step | delivery | 2.9e+08 | 1.65 ns | 0.734 ns | 0.44 | 33 | 262 | 0.80 |
| delays from 0.1 to 20 ms | delivery | 2.9e+08 | 3.56 ns | 3.83 ns | 1.08 | 47 | 412 | 0.87 |
| delays from 1.5 ms to 1 s | delivery | 1.5e+09 | 2.67 ns | 5.87 ns | 2.20 | 370 | 3619 | 0.98 |
| 500 populations, 10,000 projections | synapse built | 4e+07 | 67.4 ns | 37 ns | 0.55 | 43 | 384 | 0.89 |
| 500 populations, 10,000 projections | delivery | 3e+08 | 1.92 ns | 1.71 ns | 0.89 | 43 | 384 | 0.87 |
| the same by fixed_total_number | synapse built | 4e+07 | 42.2 ns | 36.3 ns | 0.86 | 43 | 383 | 0.88 |
| 20,000 populations of one, with generators | synapse built | 2e+06 | 2270 ns | 1600 ns | 0.70 | 33 | 185 | 0.55 |
| 20,000 populations of one, with generators | neuron step | 6.3e+07 | 1.63 ns | 2.25 ns | 1.38 | 33 | 185 | 0.79 |
| parameters as lists | neuron built | 2e+05 | 11600 ns | 8170 ns | 0.71 | 26 | 91 | 0.36 |
| start-up | run | 1 | 59.8 ms | 53.5 ms | 0.90 | 18 | 18 | 1.00 |
| reference | synapse built | 4e+07 | 65.4 ns | 63.1 ns | 0.97 | 71 | 537 | 0.75 |
| reference | delivery | 9e+07 | 13.9 ns | 24.3 ns | 1.75 | 71 | 537 | 0.75 |
| resume, static | synapse | 4e+07 | 24.5 ns | 9.87 ns | 0.40 | 39 | 326 | 0.83 |
| resume, STDP, whole | synapse | 4e+07 | 46.2 ns | 34.6 ns | 0.75 | 77 | 614 | 0.80 |
| resume, STDP, brief | synapse | 4e+07 | 53.2 ns | 45.8 ns | 0.86 | 71 | 574 | 0.81 |
| resume, 100 tsodyks2 types | synapse | 4e+07 | 70.2 ns | 45.2 ns | 0.64 | 95 | 964 | 1.02 |
| branch, STDP | synapse | 4e+07 | 93.1 ns | 88 ns | 0.95 | 66 | 330 | 0.50 |
| weights, static | row | 1e+07 | 197 ns | 164 ns | 0.84 | 21 | 21 | 0.10 |
| weights, STDP | row | 1e+07 | 200 ns | 161 ns | 0.81 | 21 | 21 | 0.10 |
| weights, one of 100 types | row | 1e+05 | 4040 ns | 1220 ns | 0.30 | 19 | 19 | 0.10 |
| recording | spike | 1e+08 | 33.9 ns | 20.4 ns | 0.60 | 30 | 65 | 0.21 |
| spikes, text | spike | 1e+08 | 13.4 ns | 10.7 ns | 0.80 | 17 | 18 | 0.10 |
| spikes, nest | spike | 1e+08 | 11.6 ns | 11.3 ns | 0.97 | 18 | 18 | 0.10 |
| spikes, gdf | spike | 1e+08 | 14.1 ns | 11.5 ns | 0.81 | 18 | 18 | 0.10 |
| spikes, binary | spike | 1e+08 | 7.24 ns | 4.73 ns | 0.65 | 18 | 18 | 0.10 |
| spikes, sonata | spike | 1e+08 | 46.1 ns | 31.3 ns | 0.68 | 32 | 32 | 0.10 |
| plot, SVG | spike | 1e+08 | 16 ns | 7.21 ns | 0.45 | 26 | 26 | 0.10 |
| plot, PNG | spike | 1e+08 | 47.1 ns | 8.28 ns | 0.18 | 41 | 41 | 0.10 |
| compare | spike | 1e+08 | 9.11 ns | 6.15 ns | 0.67 | 18 | 18 | 0.10 |
| multimeter | sample | 1e+07 | 109 ns | 29.2 ns | 0.27 | 27 | 46 | 0.17 |
| traces, csv | sample | 1e+07 | 97.9 ns | 69.8 ns | 0.71 | 18 | 18 | 0.10 |
| traces, nest | sample | 1e+07 | 99.6 ns | 73.6 ns | 0.74 | 18 | 18 | 0.10 |
| plan | synapse | 6.4e+08 | 0.484 ns | 0.0496 ns | 0.10 | 18 | 19 | 0.10 |
| rehearse | synapse | 4e+07 | 124 ns | 118 ns | 0.95 | 48 | 312 | 0.65 |

### Python

The rows for `weights`, `traces` and reading `V_m` are from before those gaps were closed.

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | Growth |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| spikes | spike | 1e+08 | 28.7 ns | 27.1 ns | 0.94 | 205 | 1735 | 0.85 |
| iter_spikes | spike | 1e+08 | 36.5 ns | 29.8 ns | 0.82 | 171 | 171 | 0.10 |
| to_neo | neuron | 4e+04 | 55900 ns | 70300 ns | 1.26 | 106 | 264 | 0.25 |
| weights | row | 1e+07 | 774 ns | 501 ns | 0.65 | 75 | 435 | 0.58 |
| traces | sample | 1e+07 | 586 ns | 551 ns | 0.94 | 59 | 276 | 0.47 |
| run from edge arrays | synapse | 1e+07 | 1620 ns | 1000 ns | 0.62 | 122 | 701 | 0.58 |
| run from many sections | projection | 1e+04 | 0.142 ms | 0.103 ms | 0.73 | 36 | 51 | 0.14 |
| resume and branch | synapse | 4e+07 | 143 ns | 26 ns | 0.18 | 35 | 278 | 0.79 |
| PyNEST, a rule | synapse | 4e+07 | 25.9 ns | 7.12 ns | 0.28 | 37 | 115 | 0.31 |
| PyNEST, a listed rule | synapse | 1e+07 | 834 ns | 777 ns | 0.93 | 95 | 607 | 0.64 |
| PyNEST, Connect with arrays | synapse | 1e+07 | 853 ns | 969 ns | 1.14 | 159 | 1088 | 0.69 |
| PyNEST, a Connect for each neuron | call | 1e+04 | 0.3 ms | 0.235 ms | 0.78 | 40 | 74 | 0.18 |
| PyNEST, a Create for each neuron | call | 1e+04 | 0.212 ms | 0.146 ms | 0.69 | 39 | 66 | 0.17 |
| PyNEST, set and get | neuron | 1e+06 | 11100 ns | 8090 ns | 0.73 | 53 | 199 | 0.38 |
| PyNEST, GetConnections | synapse | 1e+07 | 1390 ns | 1550 ns | 1.11 | 201 | 1712 | 0.85 |
| PyNEST, spikes in memory | spike | 1e+07 | 446 ns | 562 ns | 1.26 | 133 | 1030 | 0.77 |
| PyNEST, spikes in files | spike | 1e+07 | 835 ns | 1150 ns | 1.37 | 182 | 1429 | 0.78 |
| PyNEST, a multimeter | sample | 1e+07 | 772 ns | 752 ns | 0.97 | 141 | 1078 | 0.76 |
| PyNEST, short Simulates | call | 2e+02 | 47.8 ms | 9.35 ms | 0.20 | 39 | 72 | 0.18 |
| PyNEST, short Simulates, with new input | call | 2e+02 | 201 ms | 242 ms | 1.20 | 41 | 84 | 0.20 |
| PyNEST, short Simulates, reading V_m | call | 2e+02 | 234 ms | 264 ms | 1.13 | 39 | 70 | 0.18 |

### The library

A delivery includes its frames. An exchange is among four processes, and its spikes are those of one interval.

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | Growth |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| a visitor | synapse built | 8e+07 | 4.49 ns | 4.76 ns | 1.06 | 79 | 714 | 0.90 |
| a visitor | delivery | 6.1e+05 | 3.17 ns | 2.18 ns | 0.69 | 79 | 714 | 0.90 |
| compression on | synapse built | 8e+07 | 4.15 ns | 4.61 ns | 1.11 | 79 | 714 | 0.90 |
| compression on | delivery | 6.1e+05 | 3.29 ns | 2.32 ns | 0.71 | 79 | 714 | 0.90 |
| compression off | synapse built | 8e+07 | 2.75 ns | 3.21 ns | 1.16 | 97 | 859 | 0.88 |
| compression off | delivery | 6.1e+05 | 5.05 ns | 3.72 ns | 0.74 | 97 | 859 | 0.88 |
| shared by target | synapse built | 8e+07 | 4.02 ns | 4.12 ns | 1.02 | 81 | 731 | 0.90 |
| shared by target | delivery | 6.1e+05 | 4.23 ns | 2.87 ns | 0.68 | 81 | 731 | 0.90 |
| shared by source | synapse built | 8e+07 | 7.81 ns | 5.4 ns | 0.69 | 77 | 696 | 0.90 |
| shared by source | delivery | 6.1e+05 | 3.24 ns | 2.13 ns | 0.66 | 77 | 696 | 0.90 |
| 100 types | synapse built | 8e+07 | 53.8 ns | 57.2 ns | 1.06 | 306 | 3055 | 1.00 |
| 100 types | delivery | 6.1e+05 | 16 ns | 10.4 ns | 0.65 | 306 | 3055 | 1.00 |
| read_rows and SharedQueues | synapse built | 8e+07 | 4.49 ns | 4.54 ns | 1.01 | 79 | 718 | 0.90 |
| read_rows and SharedQueues | delivery | 6.1e+05 | 3.34 ns | 2.44 ns | 0.73 | 79 | 718 | 0.90 |
| Dispatcher::deliver | synapse built | 8e+07 | 5.6 ns | 7.14 ns | 1.27 | 90 | 795 | 0.89 |
| Dispatcher::deliver | delivery | 6.1e+05 | 6.81 ns | 5.9 ns | 0.87 | 90 | 795 | 0.89 |
| Dispatcher::deliver_split | synapse built | 8e+07 | 5.42 ns | 6.95 ns | 1.28 | 89 | 796 | 0.89 |
| Dispatcher::deliver_split | delivery | 6.1e+05 | 4 ns | 2.89 ns | 0.72 | 89 | 796 | 0.89 |
| Order::canonical | synapse built | 8e+07 | 5.72 ns | 6.81 ns | 1.19 | 90 | 795 | 0.88 |
| Order::canonical | delivery | 6.1e+05 | 10.5 ns | 10.1 ns | 0.96 | 90 | 795 | 0.88 |
| OwnOrderDispatcher | synapse built | 8e+07 | 8.12 ns | 10.5 ns | 1.30 | 124 | 1116 | 0.90 |
| OwnOrderDispatcher | delivery | 6.1e+05 | 8.24 ns | 5.87 ns | 0.71 | 124 | 1116 | 0.90 |
| SortedDispatcher | synapse built | 8e+07 | 1.86 ns | 1.85 ns | 1.00 | 190 | 1742 | 0.92 |
| SortedDispatcher | delivery | 6.1e+05 | 4.86 ns | 4.25 ns | 0.87 | 190 | 1742 | 0.92 |
| SortedDispatcher by deadline | synapse built | 8e+07 | 3.78 ns | 4.02 ns | 1.06 | 195 | 1779 | 0.91 |
| SortedDispatcher by deadline | delivery | 6.1e+05 | 5.47 ns | 4.04 ns | 0.74 | 195 | 1779 | 0.91 |
| SortedDispatcher and InputSums | synapse built | 8e+07 | 1.93 ns | 2.52 ns | 1.31 | 191 | 1740 | 0.91 |
| SortedDispatcher and InputSums | delivery | 6.1e+05 | 4.76 ns | 3.53 ns | 0.74 | 191 | 1740 | 0.91 |
| exchange over shared memory | spike | 4e+04 | 9.12 ns | 7.8 ns | 0.86 | 16 | 16 | 0.10 |
| exchange over TCP | spike | 4e+04 | 18.4 ns | 10.1 ns | 0.55 | 16 | 16 | 0.10 |
| exchange over TCP, routed | spike | 4e+04 | 21.3 ns | 11.5 ns | 0.54 | 16 | 16 | 0.10 |
| exchange over MPI | spike | 4e+04 | 9.65 ns | 8.78 ns | 0.91 | 21 | 21 | 0.10 |
| run() | spike recorded | 3e+07 | 21.6 ns | 8.9 ns | 0.41 | 185 | 521 | 0.28 |
| run() | item saved | 4e+06 | 365 ns | 335 ns | 0.92 | 185 | 521 | 0.28 |
| run() | item resumed | 4e+06 | 655 ns | 540 ns | 0.82 | 185 | 521 | 0.28 |
| run() | item resumed on another layout | 4e+06 | 1420 ns | 1120 ns | 0.79 | 185 | 521 | 0.28 |
| run() | item branched | 4e+06 | 1630 ns | 1430 ns | 0.88 | 185 | 521 | 0.28 |
| run() | spike read | 3e+07 | 4.16 ns | 4.06 ns | 0.98 | 185 | 521 | 0.28 |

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

These figures are from `features.py`, with four threads of a busy virtual machine of 32 cores. Release 0.7.0's copy of this file has that whole pass. Every answer was right. Times are wall time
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

## In 0.7.1

The benchmark now also has space, ports, the new models and commands, and loops with changes. It times release 0.5.1 and NEST on the same cases.
A gap is a feature that is slower than one of those, that grows worse than linearly, or that is far dearer than its neighbours.

### What each mend gained

Each row compares one commit with the one before, in three turns on a very busy Zen 5. The times are about twice those of a quiet one.

| Case | Cause | Change | Before | After |
| --- | --- | --- | ---: | ---: |
| `reference`, s to simulate | GCC dropped a call that only prefetched. Release 0.5.1 takes 0.35. | The helper that prevents this | 1.46 (1.22–1.50) | 0.41 (0.39–0.45) |
| New times for 500 generators, ms a call | Each generator went through all checks by itself | One pass for all | 90 (87–97) | 39 (38–43) |
| The same | Each changed generator got a table, which was then taken apart into columns | Columns from the start | 37 (33–45) | 32 (31–33) |
| New rates for 784 generators | The same | | 51 (48–57) | 41 (32–43) |
| One neuron's values | Its whole tile and all stimuli were set up again | Only its subgroup is | 3.3 (2.9–4.4) | 1.2 (0.8–2.9) |
| New potentials for all | The same | The stimuli stay | 5.1 (5.0–5.6) | 4.4 (4.2–4.8) |
| One rate among 784 | Every subgroup looked at every stimulus, with many allocations | They are sorted out once for a tile | 9.3 (9.0–12.7) | 7.6 (6.7–8.3) |
| All 784 rates, within the noise | The same | | 36 (30–39) | 33 (29–35) |
| A closed loop | Python makes enums of signal handlers, and spikes were looked up in a table | Neither is needed | 1.9 (1.8–2.5) | 1.5 (0.8–1.6) |
| A script's multimeter, ns a sample | NumPy picks whole records slowly, and sorted by three keys | Columns, and one key | 424 (406–596) | 254 (232–307) |
| `SelectNodesByMask`, ms | Two questions to the program | One | 86 (77–88) | 44 (39–54) |
| A mask on a grid, s to build | NEST's first quadrant was searched for each neuron on an edge | Only where that can matter | 1.65 (1.59–1.78) | 1.44 (1.41–1.71) |

After the mends of generators and neurons, 82 random scripts with all nine generators gave exactly the potentials of 0.7.0. A first version dropped unused tables in the middle of a `set`.
Scripts with eight generators had too few to show that; the benchmark's 500 did.

### Wrong guesses

- Drawing new potentials seemed slow on 100,000 neurons. But that network then fires twelve times as often.
- `glif_psc` and the multisynapse neurons seemed slow on 1,000 neurons. A run of 100 takes about as long, 10 ms, so that time is not the neurons'.
- Python's garbage collector seemed to take a third of a call with new rates. Switching it off gained 5 to 7%.
- `compare` and `spike_generator` look slower than 0.5.1 below. In turns by themselves, on shorter runs, they were as fast.
- Giving the program only the nodes near a mask would spare `SelectNodesByMask` most of its text. But a node on an edge is judged by NEST's quadrants, which follow from all nodes, so results could change.

### Gaps that are left

| Case | Figure | Where the time goes |
| --- | --- | --- |
| New values for hundreds of generators | 1.3 to 2.8 times NEST's time | Each is a stimulus of its own. The program's half of the call alone is about NEST's whole, so columns throughout Python could not reach the aim of a half. |
| A spatial `Connect` | 5 ms; NEST takes 0.6 | A file and a forked process for each question. |
| `SelectNodesByMask` on listed positions | 1,000 times NEST's | All positions are written and read as text. |
| A lesion | 3.7 times NEST's | The synapses are built again. |
| A `Connect` or `Create` for each neuron | 3.7 and 2.2 times NEST's | Spread over Python and the model's text. |
| 10,000 projections | The start takes 1.4 times 0.5.1's | Not in the build itself; the cause was not found. |
| The reference's build | 1.6 times 0.5.1's | Numbering each source once, and not three times, gained nothing. |
| `weights` of one of 100 types, parameters as lists, delays of up to 1 s, `gdf` | 1.5 to 2.2 times 0.5.1's, below | Not timed in turns. |
| A band of indices as `p` | Quadratic | Candidates are drawn one after another at the largest `p`. Skipping some would change the network. |
| `fixed_outdegree` without multapses | Quadratic, up to 500 targets for a connection | Each target asks every source. Keeping the choices sooner would take 4 bytes a synapse. |
| Building by distance | About five times a plain rule | None of our functions has a tenth of the time. |

### How the tables were taken

The next three are one pass of `features.py --earlier`, on 32 vCPUs of a Zen 3. Eight cases ran at once, each on its own four cores, so one figure can move by a factor of two.
The command line is of e1fc0a53, before the reference's mend, and the others are of 5381abf0, before the multimeter's. Every answer was right. Times are wall time for a unit, and
the large input is ten times the small one. That build could not plot a PNG; on the Zen 5, a spike took 12.5 ns.

### The command line

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | 0.5.1, small | Large |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| fixed_indegree | synapse built | 4e7 | 20.6 ns | 12.6 ns | 0.61 | 41 | 276 | 19.8 ns | 9.03 ns |
| fixed_indegree, no multapses | synapse built | 4e7 | 26 ns | 11.3 ns | 0.43 | 42 | 275 | 22.5 ns | 10.9 ns |
| fixed_indegree, truncated lognormal delays | synapse built | 4e7 | 36.3 ns | 19.2 ns | 0.53 | 47 | 318 | 30.7 ns | 19.9 ns |
| fixed_total_number | synapse built | 4e7 | 23.9 ns | 9.8 ns | 0.41 | 42 | 276 | 20.2 ns | 8.94 ns |
| fixed_total_number, no multapses | synapse built | 4e7 | 23.5 ns | 11.6 ns | 0.49 | 41 | 276 | 25.7 ns | 11.2 ns |
| fixed_total_number, sparse | synapse built | 1e7 | 174 ns | 70.6 ns | 0.41 | 39 | 214 | 146 ns | 58.8 ns |
| pairwise_bernoulli | synapse built | 4e7 | 26.1 ns | 12.2 ns | 0.47 | 41 | 275 | 21.3 ns | 12.5 ns |
| pairwise_bernoulli, sparse | synapse built | 1e7 | 108 ns | 41.5 ns | 0.38 | 38 | 214 | 90.5 ns | 34.3 ns |
| one_to_one | synapse built | 2e6 | 514 ns | 179 ns | 0.35 | 42 | 263 | 460 ns | 187 ns |
| all_to_all | synapse built | 4e7 | 32.9 ns | 8.03 ns | 0.24 | 39 | 263 | 20.9 ns | 7.09 ns |
| from_file | synapse built | 1e7 | 439 ns | 293 ns | 0.67 | 46 | 367 | 383 ns | 293 ns |
| fixed_outdegree | synapse built | 4e7 | 27.4 ns | 12.7 ns | 0.46 | 42 | 276 | - | - |
| fixed_outdegree, no multapses | synapse built | 4e7 | 40.5 ns | 119 ns | 2.94 | 42 | 276 | - | - |
| pairwise_poisson | synapse built | 4e7 | 38.7 ns | 21.7 ns | 0.56 | 42 | 276 | - | - |
| expressions as weight and delay | synapse built | 4e7 | 27.4 ns | 15.4 ns | 0.56 | 46 | 316 | - | - |
| an expression as p | synapse built | 4e7 | 40.1 ns | 27 ns | 0.67 | 43 | 275 | - | - |
| a band of indices as p | synapse built | 6.2e6 | 315 ns | 1350 ns | 4.30 | 21 | 61 | - | - |
| sources with gaps | synapse built | 4e7 | 31.5 ns | 21.6 ns | 0.69 | 42 | 302 | - | - |
| sources with gaps | delivery | 2.9e8 | 1.37 ns | 1.5 ns | 1.10 | 42 | 302 | - | - |
| by-source | synapse built | 4e7 | 21.3 ns | 4.39 ns | 0.21 | 20 | 60 | - | - |
| by-source | delivery | 2.9e8 | 2.04 ns | 2.45 ns | 1.20 | 20 | 60 | - | - |
| space, a disc | synapse built | 3.2e7 | 58 ns | 41.1 ns | 0.71 | 38 | 229 | - | - |
| space, a disc on a grid | synapse built | 3.2e7 | 61.7 ns | 59 ns | 0.96 | 38 | 230 | - | - |
| space, a turned ellipse | synapse built | 2.8e7 | 64.9 ns | 47.4 ns | 0.73 | 35 | 202 | - | - |
| space, a doughnut | synapse built | 2.9e7 | 54.6 ns | 34.2 ns | 0.63 | 36 | 206 | - | - |
| space, a sphere | synapse built | 3.2e7 | 74.3 ns | 52.8 ns | 0.71 | 38 | 226 | - | - |
| space, a kernel | synapse built | 3.4e7 | 61.5 ns | 47.8 ns | 0.78 | 38 | 268 | - | - |
| space, a kernel in a disc | synapse built | 3.1e7 | 60.8 ns | 45.7 ns | 0.75 | 37 | 219 | - | - |
| space, pairwise_poisson | synapse built | 3.1e7 | 60 ns | 44.2 ns | 0.74 | 37 | 219 | - | - |
| space, fixed_indegree | synapse built | 2.8e7 | 81 ns | 65.6 ns | 0.81 | 35 | 202 | - | - |
| space, fixed_indegree, no multapses | synapse built | 2.8e7 | 82.4 ns | 57.1 ns | 0.69 | 35 | 202 | - | - |
| space, fixed_outdegree | synapse built | 2.8e7 | 55.1 ns | 39.4 ns | 0.71 | 51 | 354 | - | - |
| iaf_psc_exp | neuron step | 1.2e9 | 1.09 ns | 0.928 ns | 0.85 | 32 | 62 | 0.954 ns | 1.03 ns |
| iaf_psc_alpha | neuron step | 1.2e9 | 1.18 ns | 0.958 ns | 0.81 | 33 | 76 | 1.98 ns | 1.01 ns |
| iaf_psc_delta | neuron step | 1.2e9 | 1.19 ns | 0.856 ns | 0.72 | 31 | 58 | 1.07 ns | 1.04 ns |
| iaf_cond_exp | neuron step | 1.2e9 | 2.47 ns | 2.46 ns | 1.00 | 37 | 74 | 4.09 ns | 2.28 ns |
| iaf_psc_exp, driven | neuron step | 1.2e8 | 1.13 ns | 1.01 ns | 0.90 | 18 | 33 | 1.95 ns | 1.84 ns |
| iaf_cond_exp, driven | neuron step | 1.2e8 | 2.51 ns | 2.76 ns | 1.10 | 18 | 33 | 4.12 ns | 2.98 ns |
| iaf_cond_alpha, driven | neuron step | 1.2e8 | 8.65 ns | 7.72 ns | 0.89 | 18 | 34 | - | - |
| iaf_cond_exp_sfa_rr, driven | neuron step | 1.2e8 | 9.62 ns | 8.91 ns | 0.93 | 18 | 35 | - | - |
| aeif_cond_exp, driven | neuron step | 1.2e8 | 15.3 ns | 17 ns | 1.11 | 18 | 34 | - | - |
| aeif_cond_alpha, driven | neuron step | 1.2e8 | 19.3 ns | 16.9 ns | 0.87 | 18 | 34 | - | - |
| izhikevich, driven | neuron step | 1.2e8 | 1.86 ns | 1.02 ns | 0.55 | 18 | 32 | - | - |
| glif_psc, driven | neuron step | 1.2e8 | 2.35 ns | 2.83 ns | 1.20 | 18 | 37 | - | - |
| glif_psc with all flags, 4 ports | neuron step | 1.2e8 | 5.56 ns | 6.2 ns | 1.11 | 18 | 39 | - | - |
| iaf_psc_exp_multisynapse, 2 ports | neuron step | 1.2e8 | 2.28 ns | 1.98 ns | 0.87 | 18 | 25 | - | - |
| iaf_psc_alpha_multisynapse, 2 ports | neuron step | 1.2e8 | 2.56 ns | 1.99 ns | 0.78 | 18 | 26 | - | - |
| iaf_psc_alpha_multisynapse, 12 ports | neuron step | 1.2e8 | 14.8 ns | 13.3 ns | 0.89 | 24 | 49 | - | - |
| iaf_psc_alpha, own time constants | neuron step | 1.2e9 | 1.22 ns | 1.25 ns | 1.02 | 37 | 102 | 1.39 ns | 1.58 ns |
| poisson_generator, 10 Hz | neuron step | 1.2e9 | 0.798 ns | 0.747 ns | 0.94 | 33 | 76 | 0.806 ns | 0.918 ns |
| poisson_generator, 8 kHz | neuron step | 1.2e9 | 0.883 ns | 1.02 ns | 1.15 | 35 | 77 | 0.9 ns | 1.13 ns |
| poisson_generator, 1 MHz | neuron step | 1.2e9 | 2.05 ns | 2.07 ns | 1.01 | 33 | 77 | 2.53 ns | 1.71 ns |
| inhomogeneous_poisson_generator | neuron step | 1.2e9 | 0.801 ns | 0.981 ns | 1.23 | 34 | 102 | 1.06 ns | 1.01 ns |
| dc_generator | neuron step | 1.2e9 | 1.16 ns | 0.935 ns | 0.80 | 38 | 83 | 1.22 ns | 1.03 ns |
| step_current_generator | neuron step | 1.2e9 | 1.19 ns | 0.973 ns | 0.82 | 34 | 82 | 1.52 ns | 0.994 ns |
| noise_generator | neuron step | 1.2e9 | 1.34 ns | 1.01 ns | 0.75 | 34 | 82 | 1.76 ns | 1.1 ns |
| sinusoidal_poisson_generator | neuron step | 1.2e9 | 0.979 ns | 0.995 ns | 1.02 | 34 | 76 | - | - |
| ac_generator | neuron step | 1.2e9 | 1.27 ns | 1.25 ns | 0.99 | 33 | 83 | - | - |
| ou_noise_generator | neuron step | 1.2e9 | 1.07 ns | 1.25 ns | 1.17 | 38 | 120 | - | - |
| spike_generator | neuron step | 1.2e8 | 7.51 ns | 12.1 ns | 1.61 | 22 | 103 | 8.84 ns | 8.89 ns |
| parrot_neuron | delivery | 2.4e7 | 58.2 ns | 53.3 ns | 0.92 | 38 | 70 | 78 ns | 49.2 ns |
| static_synapse | synapse built | 4e7 | 25.7 ns | 9.44 ns | 0.37 | 42 | 302 | 57 ns | 9.63 ns |
| static_synapse | delivery | 2.9e8 | 1.5 ns | 1.65 ns | 1.10 | 42 | 302 | 1.37 ns | 2.04 ns |
| tsodyks2_synapse | synapse built | 4e7 | 24.6 ns | 9.75 ns | 0.40 | 61 | 358 | 25.8 ns | 8.69 ns |
| tsodyks2_synapse | delivery | 2.9e8 | 2.26 ns | 2.35 ns | 1.04 | 61 | 358 | 8.22 ns | 7.8 ns |
| stdp_pl_synapse_hom | synapse built | 4e7 | 26.3 ns | 8.86 ns | 0.34 | 91 | 516 | 26.9 ns | 13.6 ns |
| stdp_pl_synapse_hom | delivery | 3.1e8 | 4.18 ns | 3.52 ns | 0.84 | 91 | 516 | 16.6 ns | 12 ns |
| tsodyks_synapse | synapse built | 4e7 | 24.8 ns | 9.28 ns | 0.37 | 62 | 358 | - | - |
| tsodyks_synapse | delivery | 2.9e8 | 2.09 ns | 2.38 ns | 1.14 | 62 | 358 | - | - |
| stdp_synapse | synapse built | 4e7 | 38.9 ns | 11.4 ns | 0.29 | 91 | 515 | - | - |
| stdp_synapse | delivery | 3.1e8 | 5.41 ns | 5.19 ns | 0.96 | 91 | 515 | - | - |
| synapses onto 5 ports | synapse built | 4e7 | 33.1 ns | 9.15 ns | 0.28 | 55 | 364 | - | - |
| synapses onto 5 ports | delivery | 2.9e8 | 3.19 ns | 3.29 ns | 1.03 | 55 | 364 | - | - |
| blocks | synapse built | 4e7 | 21 ns | 9.01 ns | 0.43 | 44 | 280 | - | - |
| blocks | delivery | 2.9e8 | 1.38 ns | 1.2 ns | 0.87 | 44 | 280 | - | - |
| the same areas with default options | synapse built | 4e7 | 22.6 ns | 8.17 ns | 0.36 | 42 | 281 | 19.5 ns | 9.52 ns |
| the same areas with default options | delivery | 2.9e8 | 1.24 ns | 1.18 ns | 0.95 | 42 | 281 | 1.44 ns | 2.05 ns |
| 1,000 static types | synapse built | 4e7 | 87.6 ns | 19.3 ns | 0.22 | 49 | 306 | 66.5 ns | 21 ns |
| 1,000 static types | delivery | 2.9e8 | 1.35 ns | 1.51 ns | 1.12 | 49 | 306 | 1.66 ns | 1.94 ns |
| 100 tsodyks2 types | synapse built | 4e7 | 47.6 ns | 18.4 ns | 0.39 | 87 | 734 | 53.8 ns | 17.8 ns |
| 100 tsodyks2 types | delivery | 2.9e8 | 7.02 ns | 5.94 ns | 0.85 | 87 | 734 | 14.7 ns | 11 ns |
| 100 STDP types | synapse built | 4e7 | 52.7 ns | 26.7 ns | 0.51 | 115 | 976 | 63.3 ns | 24.9 ns |
| 100 STDP types | delivery | 3.1e8 | 8.67 ns | 9.58 ns | 1.11 | 115 | 976 | 24.6 ns | 19.6 ns |
| delays of one step | delivery | 2.9e8 | 1.68 ns | 1.3 ns | 0.77 | 34 | 265 | 1.77 ns | 1.44 ns |
| delays from 0.1 to 20 ms | delivery | 2.9e8 | 2.21 ns | 2.15 ns | 0.97 | 50 | 410 | 2.27 ns | 3.57 ns |
| delays from 1.5 ms to 1 s | delivery | 1.5e9 | 2.63 ns | 6.05 ns | 2.30 | 372 | 3569 | 2.86 ns | 3.99 ns |
| 500 populations, 10,000 projections | synapse built | 4e7 | 43.9 ns | 38.5 ns | 0.88 | 48 | 361 | 43.5 ns | 24.5 ns |
| 500 populations, 10,000 projections | delivery | 3e8 | 1.67 ns | 2.13 ns | 1.28 | 48 | 361 | 1.76 ns | 2.4 ns |
| the same by fixed_total_number | synapse built | 4e7 | 38.9 ns | 43.2 ns | 1.11 | 48 | 360 | 46.1 ns | 29.6 ns |
| 20,000 populations of one, with generators | synapse built | 2e6 | 3490 ns | 2070 ns | 0.59 | 38 | 236 | 2480 ns | 1930 ns |
| 20,000 populations of one, with generators | neuron step | 6.3e7 | 2.19 ns | 2.19 ns | 1.00 | 38 | 236 | 2.41 ns | 2.74 ns |
| parameters as lists | neuron built | 2e5 | 18400 ns | 13600 ns | 0.74 | 31 | 92 | 17000 ns | 8750 ns |
| start-up | run | 1 | 38 ms | 41.4 ms | 1.09 | 18 | 18 | 42.7 ms | 45.2 ms |
| reference | synapse built | 4e7 | 57.3 ns | 60.4 ns | 1.06 | 72 | 540 | 23.7 ns | 21.3 ns |
| reference | delivery | 9e7 | 16.7 ns | 67.8 ns | 4.07 | 72 | 540 | 13.3 ns | 20.2 ns |
| resume, static | synapse | 4e7 | 25.7 ns | 11.1 ns | 0.43 | 42 | 287 | 24.9 ns | 10.7 ns |
| resume, STDP, whole | synapse | 4e7 | 50.5 ns | 30.1 ns | 0.60 | 92 | 530 | 48.1 ns | 35 ns |
| resume, STDP, brief | synapse | 4e7 | 56.2 ns | 40.7 ns | 0.72 | 86 | 498 | 63 ns | 57.8 ns |
| resume, STDP, slices | synapse | 4e7 | 76.4 ns | 43 ns | 0.56 | 94 | 513 | - | - |
| resume, STDP, of an earlier format | synapse | 4e7 | 59.8 ns | 35.4 ns | 0.59 | 91 | 500 | 41.9 ns | 54.3 ns |
| a run with 15 whole checkpoints | delivery | 3.1e8 | 36.6 ns | 23.6 ns | 0.64 | 91 | 554 | 52.6 ns | 32.1 ns |
| a run with 15 checkpoints of slices | delivery | 3.1e8 | 25.5 ns | 11.5 ns | 0.45 | 94 | 531 | - | - |
| resume, 100 tsodyks2 types | synapse | 4e7 | 88.9 ns | 51.7 ns | 0.58 | 100 | 944 | 68.7 ns | 42.7 ns |
| branch, STDP | synapse | 4e7 | 87.4 ns | 61.1 ns | 0.70 | 71 | 292 | 88.7 ns | 108 ns |
| weights, static | row | 1e7 | 119 ns | 132 ns | 1.11 | 19 | 20 | 161 ns | 150 ns |
| weights, STDP | row | 1e7 | 158 ns | 109 ns | 0.69 | 20 | 20 | 204 ns | 166 ns |
| weights, one of 100 types | row | 1e5 | 3900 ns | 1720 ns | 0.44 | 18 | 18 | 2710 ns | 1030 ns |
| recording | spike | 1e8 | 57.4 ns | 41.6 ns | 0.72 | 36 | 71 | 53.2 ns | 46.8 ns |
| spikes, text | spike | 1e8 | 10.4 ns | 7.82 ns | 0.75 | 18 | 18 | 8.12 ns | 7.88 ns |
| spikes, nest | spike | 1e8 | 10.5 ns | 9.26 ns | 0.88 | 17 | 18 | 12.4 ns | 8.29 ns |
| spikes, gdf | spike | 1e8 | 15.2 ns | 15.7 ns | 1.03 | 18 | 18 | 11.3 ns | 7.24 ns |
| spikes, binary | spike | 1e8 | 7.43 ns | 2.92 ns | 0.39 | 18 | 18 | 4.84 ns | 3.64 ns |
| spikes, sonata | spike | 1e8 | 41 ns | 28.5 ns | 0.69 | 30 | 31 | 43.2 ns | 33.3 ns |
| spikes, chosen neurons | spike | 1e8 | 6.27 ns | 3.2 ns | 0.51 | 18 | 18 | - | - |
| stats | spike | 1e8 | 19.2 ns | 15.1 ns | 0.79 | 28 | 128 | - | - |
| verify, static | delivery | 2.9e6 | 117 ns | 28.9 ns | 0.25 | 17 | 29 | - | - |
| verify, STDP | delivery | 3.1e6 | 141 ns | 79.6 ns | 0.57 | 18 | 45 | - | - |
| plot, SVG | spike | 1e8 | 16.1 ns | 8.2 ns | 0.51 | 24 | 24 | 12.4 ns | 5.85 ns |
| compare | spike | 1e8 | 6.73 ns | 7.09 ns | 1.05 | 18 | 18 | 8.14 ns | 3.74 ns |
| multimeter | sample | 1e7 | 131 ns | 48.9 ns | 0.37 | 36 | 54 | 133 ns | 50.2 ns |
| traces, csv | sample | 1e7 | 110 ns | 65.5 ns | 0.60 | 18 | 18 | 104 ns | 80.3 ns |
| traces, nest | sample | 1e7 | 116 ns | 61.1 ns | 0.53 | 18 | 18 | 104 ns | 92.6 ns |
| plan | synapse | 6.4e8 | 0.326 ns | 0.0382 ns | 0.12 | 17 | 17 | 0.308 ns | 0.0272 ns |
| rehearse | synapse | 4e7 | 116 ns | 98.3 ns | 0.85 | 50 | 300 | 110 ns | 112 ns |

### Python

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | 0.5.1, small | Large |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| spikes | spike | 1e8 | 27.7 ns | 25 ns | 0.90 | 206 | 1736 | 26.2 ns | 22.3 ns |
| iter_spikes | spike | 1e8 | 29.1 ns | 24.3 ns | 0.84 | 172 | 172 | 28 ns | 22.2 ns |
| to_neo | neuron | 4e4 | 0.108 ms | 96800 ns | 0.90 | 63 | 221 | 84400 ns | 98600 ns |
| stats | spike | 1e8 | 35 ns | 9.72 ns | 0.28 | 100 | 821 | - | - |
| weights | row | 1e7 | 120 ns | 135 ns | 1.12 | 76 | 436 | 209 ns | 179 ns |
| traces | sample | 1e7 | 80.8 ns | 65.5 ns | 0.81 | 65 | 281 | 82.2 ns | 57 ns |
| run from edge arrays | synapse | 1e7 | 1720 ns | 1300 ns | 0.76 | 124 | 701 | 1250 ns | 1150 ns |
| run from many sections | projection | 1e4 | 0.172 ms | 95200 ns | 0.55 | 37 | 76 | 0.142 ms | 0.12 ms |
| resume and branch | synapse | 4e7 | 63.7 ns | 33.1 ns | 0.52 | 37 | 283 | 66.3 ns | 27.7 ns |
| PyNEST, a rule | synapse | 4e7 | 25.1 ns | 8.91 ns | 0.35 | 41 | 42 | 25 ns | 8.96 ns |
| PyNEST, fixed_outdegree | synapse | 1e7 | 95 ns | 16.8 ns | 0.18 | 41 | 41 | 867 ns | 647 ns |
| PyNEST, Connect with arrays | synapse | 1e7 | 759 ns | 714 ns | 0.94 | 131 | 842 | 792 ns | 667 ns |
| PyNEST, a Connect for each neuron | call | 1e4 | 0.381 ms | 0.337 ms | 0.89 | 45 | 85 | 0.375 ms | 0.323 ms |
| PyNEST, a Create for each neuron | call | 1e4 | 0.235 ms | 0.156 ms | 0.67 | 43 | 72 | 0.301 ms | 0.205 ms |
| PyNEST, set and get | neuron | 1e6 | 5490 ns | 4860 ns | 0.88 | 52 | 149 | 10900 ns | 7990 ns |
| PyNEST, GetConnections | synapse | 1e7 | 537 ns | 712 ns | 1.33 | 237 | 2075 | 667 ns | 742 ns |
| PyNEST, spikes in memory | spike | 1e7 | 298 ns | 196 ns | 0.66 | 121 | 874 | 304 ns | 316 ns |
| PyNEST, a multimeter | sample | 1e7 | 449 ns | 455 ns | 1.01 | 171 | 1358 | 365 ns | 314 ns |
| PyNEST, short Simulates | call | 2e2 | 7.67 ms | 2.67 ms | 0.35 | 43 | 72 | 40.8 ms | 11.3 ms |
| PyNEST, short Simulates, with new input | call | 2e2 | 9.23 ms | 4.56 ms | 0.49 | 46 | 88 | 193 ms | 235 ms |
| PyNEST, short Simulates, reading V_m | call | 2e2 | 6.5 ms | 3.2 ms | 0.49 | 43 | 73 | 56.3 ms | 12.3 ms |
| PyNEST, short Simulates, new rates for 500 generators | call | 1e2 | 18.8 ms | 12.7 ms | 0.67 | 43 | 45 | 474 ms | 533 ms |
| PyNEST, short Simulates, new times for 500 generators | call | 1e2 | 21.9 ms | 18.7 ms | 0.85 | 44 | 55 | 470 ms | 524 ms |
| PyNEST, short Simulates, new amplitudes for 500 generators | call | 1e2 | 13.6 ms | 9.87 ms | 0.73 | 43 | 45 | 357 ms | 439 ms |
| PyNEST, short Simulates, new potentials | neuron set | 2e6 | 1810 ns | 1560 ns | 0.86 | 42 | 59 | 30200 ns | 18500 ns |
| PyNEST, lesions | synapse and lesion | 4e7 | 19.3 ns | 16.6 ns | 0.86 | 41 | 41 | - | - |
| PyNEST, sources with gaps | synapse | 4e7 | 20.6 ns | 10.1 ns | 0.49 | 41 | 43 | 644 ns | - |
| PyNEST, expressions | synapse | 4e7 | 36.7 ns | 14.2 ns | 0.39 | 42 | 44 | 1590 ns | - |
| PyNEST, receptor ports | synapse | 4e7 | 22.6 ns | 16.3 ns | 0.72 | 41 | 44 | - | - |
| PyNEST, space, a mask and a kernel | synapse | 1e7 | 221 ns | 99.8 ns | 0.45 | 40 | 47 | - | - |
| PyNEST, space, a Create and a Connect for each layer | layer | 1e2 | 16.3 ms | 9.78 ms | 0.60 | 40 | 44 | - | - |
| PyNEST, space, a Connect for each neuron | call | 4e2 | 6.92 ms | 5.13 ms | 0.74 | 41 | 46 | - | - |
| PyNEST, space, SelectNodesByMask | call | 4e2 | 40.3 ms | 42 ms | 1.04 | 44 | 45 | - | - |
| PyNEST, space, FindNearestElement | call | 4e2 | 0.566 ms | 0.368 ms | 0.65 | 45 | 45 | - | - |
| PyNEST, space, GetTargetNodes | call | 4e2 | 3.77 ms | 1.6 ms | 0.42 | 51 | 50 | - | - |
| PyNEST, space, GetPosition and Distance | neuron | 1e6 | 361 ns | 740 ns | 2.05 | 82 | 367 | - | - |
| a script on two machines, with new input | call | 2e2 | 19.3 ms | 6.71 ms | 0.35 | 45 | 88 | 238 ms | 289 ms |

### The library

A delivery includes its frames. An exchange is among four processes, and its spikes are those of one interval.

| Feature | Unit | Units, large | Small | Large | Growth | Peak MB, small | Large | 0.5.1, small | Large |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| a visitor | synapse built | 8e7 | 5.88 ns | 4.45 ns | 0.76 | 81 | 699 | 5.1 ns | 5.3 ns |
| a visitor | delivery | 6.1e5 | 3.83 ns | 2.73 ns | 0.71 | 81 | 699 | 3.37 ns | 2.88 ns |
| compression on | synapse built | 8e7 | 5.36 ns | 6.3 ns | 1.18 | 80 | 699 | 7.51 ns | 6.15 ns |
| compression on | delivery | 6.1e5 | 4.97 ns | 2.8 ns | 0.56 | 80 | 699 | 3.72 ns | 2.98 ns |
| compression off | synapse built | 8e7 | 3.46 ns | 4.42 ns | 1.28 | 99 | 848 | 3.88 ns | 4.24 ns |
| compression off | delivery | 6.1e5 | 11.4 ns | 5.53 ns | 0.48 | 99 | 848 | 8.38 ns | 5.26 ns |
| shared by target | synapse built | 8e7 | 5.3 ns | 7.49 ns | 1.41 | 82 | 723 | 4.17 ns | 7.12 ns |
| shared by target | delivery | 6.1e5 | 6.08 ns | 5.01 ns | 0.82 | 82 | 723 | 6.84 ns | 4.49 ns |
| shared by source | synapse built | 8e7 | 6.44 ns | 5.25 ns | 0.82 | 80 | 696 | 5.5 ns | 5.82 ns |
| shared by source | delivery | 6.1e5 | 3.17 ns | 2.92 ns | 0.92 | 80 | 696 | 3.41 ns | 2.37 ns |
| 100 types | synapse built | 8e7 | 23.5 ns | 27.7 ns | 1.18 | 174 | 1821 | 24 ns | 22.5 ns |
| 100 types | delivery | 6.1e5 | 11.2 ns | 14.5 ns | 1.30 | 174 | 1821 | 16.6 ns | 12.6 ns |
| read_rows and SharedQueues | synapse built | 8e7 | 4.5 ns | 4.74 ns | 1.05 | 81 | 707 | 4.8 ns | 4.19 ns |
| read_rows and SharedQueues | delivery | 6.1e5 | 3.07 ns | 2.97 ns | 0.97 | 81 | 707 | 3.49 ns | 2.75 ns |
| Dispatcher::deliver | synapse built | 8e7 | 7.35 ns | 7.33 ns | 1.00 | 92 | 780 | 7.63 ns | 8.72 ns |
| Dispatcher::deliver | delivery | 6.1e5 | 7.41 ns | 6.67 ns | 0.90 | 92 | 780 | 9.25 ns | 7.96 ns |
| Dispatcher::deliver_split | synapse built | 8e7 | 6.98 ns | 10.1 ns | 1.45 | 91 | 780 | 5.37 ns | 7.25 ns |
| Dispatcher::deliver_split | delivery | 6.1e5 | 4.21 ns | 3.58 ns | 0.85 | 91 | 780 | 4.18 ns | 3.53 ns |
| Order::canonical | synapse built | 8e7 | 7.52 ns | 8.39 ns | 1.12 | 90 | 779 | 6.5 ns | 9.98 ns |
| Order::canonical | delivery | 6.1e5 | 7.49 ns | 9.98 ns | 1.33 | 90 | 779 | 11.7 ns | 7.63 ns |
| OwnOrderDispatcher | synapse built | 8e7 | 8.07 ns | 13.6 ns | 1.68 | 125 | 1101 | 8.79 ns | 10.7 ns |
| OwnOrderDispatcher | delivery | 6.1e5 | 9.26 ns | 8.83 ns | 0.95 | 125 | 1101 | 10.2 ns | 8.45 ns |
| SortedDispatcher | synapse built | 8e7 | 3.97 ns | 2.86 ns | 0.72 | 199 | 1764 | 2.31 ns | 2.08 ns |
| SortedDispatcher | delivery | 6.1e5 | 4.55 ns | 6.61 ns | 1.45 | 199 | 1764 | 5.62 ns | 4.27 ns |
| SortedDispatcher by deadline | synapse built | 8e7 | 4.61 ns | 4.15 ns | 0.90 | 191 | 1755 | 3.71 ns | 3.88 ns |
| SortedDispatcher by deadline | delivery | 6.1e5 | 5.04 ns | 4.94 ns | 0.98 | 191 | 1755 | 5.15 ns | 3.68 ns |
| SortedDispatcher and InputSums | synapse built | 8e7 | 2.51 ns | 2.59 ns | 1.03 | 177 | 1741 | 2.48 ns | 2.49 ns |
| SortedDispatcher and InputSums | delivery | 6.1e5 | 5.17 ns | 6.06 ns | 1.17 | 177 | 1741 | 6.53 ns | 4.74 ns |
| exchange over shared memory | spike | 4e4 | 13.1 ns | 11.5 ns | 0.88 | 17 | 17 | 10.6 ns | 12.2 ns |
| exchange over TCP | spike | 4e4 | 24.8 ns | 10.7 ns | 0.43 | 17 | 17 | 26.2 ns | 14.8 ns |
| exchange over TCP, routed | spike | 4e4 | 23.7 ns | 13.2 ns | 0.56 | 17 | 17 | 26.5 ns | 16.2 ns |
| exchange over MPI | spike | 4e4 | 20.7 ns | 13.4 ns | 0.65 | 21 | 21 | 32.8 ns | 13.5 ns |
| Placement::blocks, subscribe and pull | spike | 1.8e4 | 27.8 ns | 12.1 ns | 0.43 | 17 | 17 | - | - |
| run() | spike recorded | 3e7 | 29.4 ns | 14 ns | 0.47 | 189 | 623 | 39.6 ns | 12.3 ns |
| run() | item saved | 4e6 | 450 ns | 525 ns | 1.17 | 189 | 623 | 448 ns | 432 ns |
| run() | item resumed | 4e6 | 253 ns | 402 ns | 1.59 | 189 | 623 | 770 ns | 590 ns |
| run() | item resumed on another layout | 4e6 | 1140 ns | 1310 ns | 1.15 | 189 | 623 | 1620 ns | 1070 ns |
| run() | item branched | 4e6 | 1690 ns | 1420 ns | 0.84 | 189 | 623 | 1850 ns | 1200 ns |
| run() | spike read | 3e7 | 5.29 ns | 4.59 ns | 0.87 | 189 | 623 | 5.76 ns | 3.36 ns |

### Scripts beside NEST 3.11

This is one pass of `features.py --nest FOLDER --threads 2 --size 0.25 PyNEST`, on two cores of the very busy Zen 5. The small inputs mostly show the start of the program.
NEST fails the check of the files, since its `filenames` names only one thread's.

| Feature | Unit | Units, large | Small | Large | NEST, small | Large |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| a rule | synapse | 1e+07 | 114 ns | 20.7 ns | 191 ns | 255 ns |
| fixed_outdegree | synapse | 2.5e+06 | 393 ns | 45.7 ns | 187 ns | 212 ns |
| Connect with arrays | synapse | 2.5e+06 | 1580 ns | 929 ns | 766 ns | 794 ns |
| a Connect for each neuron | call | 2.5e+03 | 0.708 ms | 0.334 ms | 71300 ns | 90600 ns |
| a Create for each neuron | call | 2.5e+03 | 0.629 ms | 0.254 ms | 0.117 ms | 0.113 ms |
| set and get | neuron | 2.5e+05 | 9380 ns | 4890 ns | 52100 ns | 48000 ns |
| GetConnections | synapse | 2.5e+06 | 976 ns | 745 ns | 6730 ns | 9240 ns |
| spikes in memory | spike | 2.5e+06 | 1040 ns | 400 ns | 585 ns | 770 ns |
| a multimeter | sample | 2.5e+06 | 345 ns | 183 ns | 197 ns | 244 ns |
| short Simulates | call | 50 | 35.1 ms | 6.63 ms | 51.8 ms | 35.5 ms |
| short Simulates, with new input | call | 50 | 56.8 ms | 10.1 ms | 52.2 ms | 29.9 ms |
| short Simulates, reading V_m | call | 50 | 36.4 ms | 6.13 ms | 65 ms | 71.5 ms |
| short Simulates, new rates for 500 generators | call | 25 | 45 ms | 14.9 ms | 9.11 ms | 8.05 ms |
| short Simulates, new times for 500 generators | call | 25 | 35 ms | 21.8 ms | 7.01 ms | 7.86 ms |
| short Simulates, new amplitudes for 500 generators | call | 25 | 35.1 ms | 14.3 ms | 9.19 ms | 10.8 ms |
| short Simulates, new potentials | neuron set | 5e+05 | 1850 ns | 1640 ns | 16300 ns | 25100 ns |
| lesions | synapse and lesion | 1e+07 | 45.1 ns | 22.4 ns | 7.26 ns | 6.13 ns |
| sources with gaps | synapse | 1e+07 | 161 ns | 27.1 ns | 255 ns | 246 ns |
| expressions | synapse | 1e+07 | 313 ns | 50.4 ns | 260 ns | 277 ns |
| receptor ports | synapse | 1e+07 | 124 ns | 31.8 ns | 303 ns | 423 ns |
| space, a mask and a kernel | synapse | 2.5e+06 | 1500 ns | 314 ns | 994 ns | 697 ns |
| space, a Create and a Connect for each layer | layer | 25 | 94.5 ms | 26 ms | 12.4 ms | 9.04 ms |
| space, a Connect for each neuron | call | 1e+02 | 30.2 ms | 15.4 ms | 1.85 ms | 0.596 ms |
| space, SelectNodesByMask | call | 1e+02 | 43.2 ms | 43.1 ms | 0.174 ms | 37200 ns |
| space, FindNearestElement | call | 1e+02 | 0.524 ms | 0.422 ms | 1.16 ms | 1.34 ms |
| space, GetTargetNodes | call | 1e+02 | 11.5 ms | 2.62 ms | 2.3 ms | 2.05 ms |
| space, GetPosition and Distance | neuron | 2.5e+05 | 1280 ns | 911 ns | 206 ns | 1480 ns |
| spikes in files | spike | 2.5e+06 | 558 ns | 379 ns | - | - |

## In 0.10.0

This is `features.py --threads 2 --size 0.5 Learning` beside NEST 3.11, on two cores of a Zen 5 whose load was 75 to 160. Each figure is one pass, and can move by a factor of two. Every answer was right.

### What each mend gained

| Case | Cause | Change | Before | After |
| --- | --- | --- | ---: | ---: |
| A `set` through `GetConnections` for each of 1,000 pairs | [Bug 2260](bugs/2260-a-loop-over-pairs-is-quadratic.md) | | 18.1 ms | 0.63 ms, with a read |
| A `set` of one learned weight | Two requests for each | Without `--out`, sets wait for the next call that could tell, and reads go ahead of the loop. Only a weight above all that the program has taken goes at once, since it may widen the sums. | 3,270 µs | 45 µs |
| A script's `weight_recorder`, an event | NumPy sorted and picked whole records | It merges the ranks' runs, by columns | 1,750 ns | 714 ns |
| `weights --means` of 20M replayed weights, CPU | A source's spikes were worked out for each of its synapses | 64 targets take a window of sources in turn | 5.5 s | 3.5 s |

### The command line

| Feature | Unit | Units, large | Small | Large | Growth |
| --- | --- | ---: | ---: | ---: | ---: |
| Power-law STDP | delivery | 7.8e7 | 12.4 ns | 13.1 ns | 1.05 |
| Vogels | delivery | 7.9e7 | 12.7 ns | 16.6 ns | 1.30 |
| Triplet | delivery | 7.8e7 | 13.7 ns | 9.47 ns | 0.69 |
| Dopamine | delivery | 7.3e7 | 25.2 ns | 23.5 ns | 0.93 |
| Triplet, normalized every 20 ms | delivery | 7.8e7 | 24.2 ns | 31.2 ns | 1.29 |
| A schedule of 29 phases | delivery | 7.8e7 | 7.75 ns | 9.07 ns | 1.17 |
| A rule in NESTML | delivery | 7.8e7 | 9.3 ns | 12 ns | 1.29 |
| `aeif_psc_exp` in NESTML | neuron step | 6e7 | 663 ns | 452 ns | 0.68 |
| `mat2_psc_exp` in NESTML | neuron step | 6e7 | 83.7 ns | 10.3 ns | 0.12 |
| `weight_recorder` | event | 4.2e6 | 812 ns | 279 ns | 0.34 |
| `traces` of that | event | 4.2e6 | 181 ns | 126 ns | 0.70 |
| `weights` onto 10 neurons | synapse of the model | 2e7 | 15.2 ns | 2.75 ns | 0.18 |
| `weights` from 10 neurons | synapse of the model | 2e7 | 52.1 ns | 23 ns | 0.44 |
| `weights --histogram` | synapse | 2e7 | 126 ns | 261 ns | 2.07 |
| `weights --means` | synapse | 2e7 | 62.4 ns | 108 ns | 1.73 |
| `stats --neurons` | spike of the record | 5e7 | 18.8 ns | 2.52 ns | 0.13 |
| `plot --neurons` | spike of the record | 5e7 | 10.8 ns | 2.33 ns | 0.21 |
| A run with `--keep-every`, 5 times | delivery | 1.6e8 | 30.4 ns | 12.2 ns | 0.40 |
| `gather` | synapse | 2e7 | 38.2 ns | 5.47 ns | 0.14 |

Building took 37 to 55 ns a synapse at the large size, and 93 with dopamine.

### Python

| Feature | Unit | Units, large | Small | Large | NEST, small | Large |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `weights` onto 10 neurons | synapse of the model | 5e6 | 174 ns | 22.2 ns | | |
| `weight_histogram`, before the mend | synapse | 5e6 | 244 ns | 117 ns | | |
| A kept closed loop | call | 500 | 70.4 ms | 57.7 ms | | |
| Going on with that | earlier call | 500 | 41 ms | 7.03 ms | | |
| Vogels, built and run for 200 ms | synapse | 2e6 | 962 ns | 174 ns | 3,670 ns | 1,390 ns |
| Triplet, likewise | synapse | 2e6 | 975 ns | 205 ns | 892 ns | 1,610 ns |
| Dopamine, likewise | synapse | 2e6 | 1,380 ns | 174 ns | 12,200 ns | 14,600 ns |
| Normalization, likewise | synapse | 2e6 | 1,230 ns | 252 ns | | |
| `weight_recorder` | event | 1.1e7 | 982 ns | 714 ns | 1,850 ns | 939 ns |
| A new `lambda` for all | synapse and call | 2e7 | 22.3 ns | 3.67 ns | 576 ns | 729 ns |
| A new `lambda` for each | synapse and call | 5e5 | 1,680 ns | 771 ns | 1,650 ns | 1,370 ns |
| Single static weights | set | 2e4 | 46.7 µs | 22.8 µs | 15.1 µs | 19.2 µs |
| The same through `GetConnections` | read and set | 1e3 | 1,280 µs | 630 µs | 117 µs | 31.6 µs |
| Single learned weights | set | 2e3 | 62.1 µs | 45.1 µs | 21.5 µs | 15.9 µs |
| `Connect` after `Simulate` | synapse and call | 2e7 | 51 ns | 37.6 ns | 36.6 ns | 113 ns |
| `Disconnect` after `Simulate` | synapse and call | 2e7 | 77.1 ns | 95.3 ns | 945 ns | 281 ns |
| `Create` after `Simulate` | synapse and call | 2e7 | 86.4 ns | 29.2 ns | 826 ns | 33.6 ns |
| Many `Connect`s, with 200,000 synapses | call | 150 | 11.7 ms | 18.9 ms | 6.33 ms | 4.74 ms |
| Many `Disconnect`s, likewise | call | 150 | 12.1 ms | 16.8 ms | 54 ms | 97.2 ms |

NEST's times through `GetConnections` are the better of two passes, in each of which one size took milliseconds.

### What is left

- Loops over single weights are still slower than in NEST: all of it is Python's layers, most of all a `GetConnections` with its order. With `--out`, each learned weight is still two requests.
- Each `Connect` or `Disconnect` between two `Simulate`s builds all synapses again, with one more projection or cut each time.
- A reader's replay shares a source only among 64 targets, so its time for a synapse rises towards that before the mend as the network grows. A histogram without bounds reads all weights twice.

# Figures of release 0.7.0

This was the performance page of that release. Where today's page has no newer figure, these are the last that were taken.

The real-time factor is wall seconds for a second of model time. Times are medians of three to five runs with their range, and a gain
is the speed over release 0.3.0's, in turns with it. [benchmarks.md](../docs/builders/benchmarks.md) explains the commands. A † marks figures that
were taken before 0.4.0's last changes to delivery or to the build.

Unless a section says otherwise, the machine is an idle virtual one with 32 vCPUs of an AMD EPYC (Zen 3, AVX2, 512 KiB of L2). Its host's
other tenants can change these times by a factor of two, so compare only figures that were taken in turns.

## The suite

[Thirteen varied models](../docs/builders/benchmarks.md) ran with default options, in three turns, with a seed on which nothing was tuned. The records were equal, but for 0.4.0's of `conductances`, whose solver was less exact.

```sh
bench/suite/suite.py ddb4ab74 9281f80 --seed 31 --core-s 24
```

| Model | Factor of 0.7.0 | Of 0.5.1 | Of 0.4.0 | Over the faster |
| --- | ---: | ---: | ---: | ---: |
| `narrow` | 0.92 (0.83–0.99) | 1.16 (1.11–1.37) | 1.47 (1.20–2.22) | 0.80 |
| `one_weight` | 0.76 (0.75–1.69) | 0.96 (0.93–1.01) | 0.95 (0.93–1.13) | 0.80 |
| `wide_static` | 0.67 (0.62–0.75) | 1.55 (1.47–1.86) | 1.70 (1.44–1.96) | 0.43 |
| `narrow_learning` | 1.68 (1.67–1.70) | 1.95 (1.81–2.33) | 1.94 (1.54–2.59) | 0.86 |
| `wide_learning` | 0.41 (0.41–0.42) | 0.78 (0.70–0.95) | 0.72 (0.72–0.78) | 0.57 |
| `sparse_learning` | 3.53 (3.28–3.60) | 10.3 (10.1–10.4) | 3.50 (3.26–4.45) | 1.01 |
| `depressing` | 0.79 (0.78–0.82) | 0.87 (0.86–0.88) | 0.86 (0.85–0.93) | 0.91 |
| `areas` * | 1.22 (1.21–1.24) | 2.20 (2.13–2.20) | 2.16 (2.15–2.31) | 0.56 |
| `learning_areas` * | 3.44 (3.16–3.46) | 16.6 (16.1–17.6) | 4.73 (4.43–4.73) | 0.73 |
| `many_areas` * | 1.08 (0.96–1.27) | 1.30 (1.22–1.43) | 1.29 (1.29–1.34) | 0.83 |
| `large_quiet` * | 2.95 (2.94–3.02) | 3.29 (3.25–3.35) | 3.24 (3.22–3.29) | 0.91 |
| `bursting_hubs` | 1.00 (0.94–1.41) | 1.53 (1.20–1.53) | 1.35 (1.18–1.53) | 0.74 |
| `conductances` | 0.60 (0.60–0.60) | 1.80 (1.75–1.82) | 0.56 (0.53–0.59) | 1.07 |

The last column's geometric mean is 0.76, and 0.74 for the six models that have areas or learn. Other tenants often took cores away during this series.
Rows with a star are from [a second, quieter one](cliffs.md#the-suite-of-070).

## Learning areas on real machines

These are single runs of [learning areas](#one-rank-of-the-full-model) on virtual machines of eight Zen 3 cores. Each machine has 156,250 neurons and 8.7 GB of learned weights.
The network has a round trip of 2 ms, and carries about 100 MB/s. The unit is core-ns an event: wall time times cores, over deliveries.

| Areas | Machines | 0.5.1 | 0.7.0 | Of that, computing on the mean machine: 0.5.1; 0.7.0 | Model time |
| ---: | ---: | ---: | ---: | ---: | --- |
| 10 | 8 | 20 | 21, and 15 without checkpoints | 15; 12 without checkpoints | 13 s for 0.7.0 with checkpoints, else 3 s |
| 80, with 10M neurons and 110 billion synapses | 64 | 53 | 52 | 22; 16 | 1.4 s |

Both releases gave the same records and weights, and `verify` agreed. So 0.7.0 computes faster, but whole runs did not gain. On this network, copying the weights to a second disk takes
a fifth to a third of its time. Among the 64 machines, several had less than half of their cores' time, and all waited for those.

## Time lost to faults

Ten areas of 6,250 neurons ran on five virtual machines of two cores. With learning, each machine had 0.7 GB of weights. The table has the seconds from a fault until the run was where it had been.
Each fault came once in the first 7 minutes, and once after 14 to 25. A machine that lost power was back after 5 s.

| Fault | Static, 0.5.1 | Static | Learning, 0.5.1 | Learning |
| --- | ---: | ---: | ---: | ---: |
| A pause or a cut of 10 s | 8–9 | 9 | 9 | 8–9 |
| A rank is killed | 8, under 4 | 9, 8 | 52, 230 | 38, 60 |
| A machine loses power | 17, 12 | 14, 10 | 99, 240 | 60, 76 |
| It loses its disk too | 18, 17 | 12, 13 | 85, 134 | 76, 79 |
| It is evicted; once, late, and without the time of `--evict-after` | 9 | 7 | 205 | 94 |

The 230 s include a pause and a cut that came during that recovery. The learning run went on for 78 minutes through 24 faults, with nobody's help. All four records equalled those of undisturbed runs.
The [cadence of saving has changed](real-machines.md#faults) since that run.

**With 8.7 GB of weights on each of eight machines, a lost machine and disk cost 228 s,** after 8 minutes of running. The new disk had to fetch its files over the slow network above.

Starting and agreeing grow little with the number of machines. A small static model ran with several launchers on each of 64 real machines, once each:

| Launchers | Until the first interval, s | From a killed rank until the run simulates again, s |
| ---: | ---: | ---: |
| 64 | 5.2 | 2.3 |
| 256 | 2.3 | 1.4 |
| 1,024 | 3.8 | 3.0 |

## Beside 0.4.0

Releases 0.5.1 and 0.4.0 took turns five times on 32 cores of an EPYC, with default options. No median differs by more than the noise; in a noisier series, `cortex_62k` was 7% slower. Records and learned weights were equal.

```sh
spikemux run models/MODEL.toml --out run --seed 424242 --duration 1000
```

| Model | Factor of 0.4.0 | Of 0.5.1 | Worst pair's ratio | Peak GB of 0.4.0 | Of 0.5.1 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `cortex_62k` | 0.73 (0.71–0.77) | 0.73 (0.71–0.76) | 1.02 | 4.20 | 4.20 |
| `cortex_500k_fanout` | 2.42 (2.24–2.71) | 2.47 (2.40–2.58) | 1.08 | 5.17 | 5.11 |
| `hpc_56k` | 1.83 (1.75–1.86) | 1.86 (1.83–1.91) | 1.06 | 4.69 | 4.74 |

Unless they say otherwise, the figures below are of 0.4.0. There `--compression auto` could put sources with one target thread into dense rows, so its tables could be smaller than they are now.

## One machine

Default options, so with checkpoints and every spike recorded, for 0.4 to 1 s of model time. The seed was not used for tuning.
Both versions and both layouts gave the same record.† On a host whose other tenants took cores away, runs took several times as long, and
`lognormal_learning` at 1×32 had a gain of 0.74 ([all series](rows-for-the-process.md#the-last-series-beside-030)).

```sh
spikemux run MODEL --out run --seed 424242 --duration 600 --processes 4 --threads 8
```

| Model | Factor at 1×32 | Gain | At 4×8 | Gain | Build s, 1×32 | Gain | Peak GB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `cortex_62k` | 0.85 (0.82–0.90) | 1.04 | 0.81 (0.77–0.84) | 1.06 | 0.9 | 0.95 | 4.2 |
| `cortex_62k_stdp` | 2.61 (2.38–3.03) | 1.10 | 2.18 (2.10–2.27) | 1.00 | 1.0 | 1.25 | 6.2 |
| `hpc_56k` | 1.78 (1.75–1.83) | 1.04 | 1.77 (1.74–1.80) | 0.99 | 0.8 | 1.20 | 4.7 |
| `microcircuit` | 0.52 (0.47–0.68) | 0.97 | 0.73 (0.64–0.88) | 1.16 | 0.5 | 1.00 | 1.9 |
| `cortex_500k_fanout` | 2.69 (2.62–2.80) | 1.00 | 2.14 (2.07–2.24) | 1.25 | 1.2 | 1.13 | 5.1 |
| `lognormal_learning` | 1.21 (1.18–1.28) | 1.14 | 0.81 (0.77–0.87) | 1.37 | 0.9 | 0.97 | 4.1 |
| `bench/whole_runs/multi_area.py` | 4.34 (4.16–4.47) | 1.01 | 4.20 (4.01–4.33) | 0.99 | 1.5 | 0.88 | 5.5 |

| Small model, with the default threads | Factor | Gain |
| --- | ---: | ---: |
| `cortex_small`, for 5 s | 0.057 (0.055–0.063) | 1.09; 1.00 in the worst pair |
| Brunel's network of 12,500 `iaf_psc_delta` with three given weights, at 36 Hz | 0.55 (0.54–0.55) | 1.26 |

The final save of `cortex_62k_stdp` and `hpc_56k` takes about 0.1 s or less, a gain of 23 or more. The first runs away after about 7 s of
model time and the second after 3 s, in NEST too.

## Beside NEST

NEST 3.10 (`-O3 -march=native`) ran with its compact synapses and recorded a sample. The two took turns on 32 vCPUs of an idle Zen 5, with seed
424242 in the files. Their mean rates were within 6%.† Spikemux has the better of two layouts, which was 4×8 but for `microcircuit`.
That processor is faster than the one above, so the two tables' figures differ.

```sh
bench/whole_runs/whole_runs.py MODEL... --duration 600 --layouts 1x32,4x8 --nest-layouts 32x1
```

| Model | NEST's factor | Spikemux's | Ratio | NEST's build, s | Ratio | NEST's GB, summed | Ratio |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `cortex_62k` | 13.9 (13.4–15.1) | 0.56 (0.55–0.56) | **25** | 10.1 | 18 | 22.1 | 5.2 |
| `cortex_62k_stdp` | 28.7 (27.2–29.7) | 1.23 (1.23–1.23) | **23** | 9.2 | 16 | 29.4 | 4.7 |
| `cortex_500k_fanout` | 46.0 (44.6–46.3) | 1.27 (1.22–1.31) | **36** | 13.8 | 24 | 34.9 | 7.8 |
| `hpc_56k` | 23.5 (23.4–26.0) | 1.22 (1.13–1.35) | **19** | 8.9 | 17 | 27.4 | 5.8 |
| `microcircuit` | 7.2 (7.0–7.3) | 0.34 (0.30–0.47) | **21** | 4.8 | 15 | 12.7 | 6.8 |

NEST's speed varies with the host's load, and the ratios with it, by about a third. NEST needs less memory with fewer processes.

## The full model

`models/cortex_4m.toml` has 4M neurons and 44 billion synapses. It ran on 32 virtual machines of eight Zen 5 cores, with
`--threads 48` and default options: five pairs of 3 s, each with its own seed and one record.†

| 32 × 8 cores | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Real-time factor, each pair | 18.9, 18.1, 18.6, 17.8, 18.0 | 14.3, 8.5, 8.7, 8.7, 8.7 |
| Gain | | **1.32, 2.13, 2.14, 2.05, 2.06** |
| Interval, median and p99, ms | 27–29 and 42–50 | 12–13 and 23–28; 20 and 56 in the first |
| The mean machine computes, ms an interval | 13.7–14.6 | 8.7–9.3 |
| The slowest computes | 16.6–20.9 | 10.8–11.4 |
| Build, s | 12–15 | 10–14 |
| Largest process, GB | 10.9–12.7 | 11.0–12.8 |

In the first run, one machine's workers waited 7 ms an interval for each other, probably since its host took their cores away. Another
cluster of this kind ran 0.3.0 at a factor of 15 to 18, which would make the gain about 1.8.

`models/hpc_4m.toml`, in which 29 billion of 45 billion synapses learn, ran for 1 s on such machines.† All runs gave the same
record and weights, also the one with a fault and one on 64 processes of 5 threads.

| `hpc_4m` on 32 × 8 cores | |
| --- | --- |
| Real-time factor | 18.3 (17.8–19.3); 16.9 and 18.5 with `--checkpoint-every never` |
| Checkpoint | 1.4 GB in all, for 230 GB of weights |
| Final save; longest time unsaved | 1.2–1.5 s; 12 s |
| Build; largest process | 25–31 s; 15.3–16.9 GB |
| A machine loses power and its disk, with 518 ms saved | The run takes 42 s longer, of which the new build takes 28 and the replay 11 |

On machines of one core, a run mostly waits for the slowest, and is as fast as with 0.3.0. Each size had three pairs, each with its own seed
and one record. The [stand-in's](../docs/builders/benchmarks.md#weak-scaling) records were also the reference's.†

| | `cortex_4m`, 256 × 48 on 256 machines, 600 ms | The stand-in, 4,000 × 2 on 1,000 machines, 450 ms |
| --- | --- | --- |
| Real-time factor of 0.3.0, each pair | 22.5, 23.0, 22.7 | 24.4, 26.2, 26.5 |
| Of 0.4.0 | 22.1, 23.9, 23.2 | 24.0, 31.1, 24.5 |
| Build, s: 0.3.0; 0.4.0 | 16–21; 15–17 | 0.4–0.6; 0.7–1.0 |
| The whole command, s: 0.3.0; 0.4.0 | 31–37; 30–33 | 30–44; 32–80, most of it until all machines have started |
| Largest process, GB | 1.5–1.6 | 0.03 |
| A machine loses power and its disk | After a save: 21 s longer, with the same record | During the start: 146 s in all, with the same record |

## One rank of the full model

A [rehearsal](../docs/forecasting.md#rehearse) has the update and the workers' waiting, but no network. The table compares 0.7.0 with 0.5.1, in core-ns a delivery.

```sh
spikemux rehearse models/cortex_4m.toml --processes 256 --threads 48 --workers 24 --rate 6 --duration 600
```

An area has 125,000 neurons, each with 7,800 synapses from its own area and 400 from each of eight others. With learning, 63% of the synapses learn.

| Model | Processes | Zen 5, 0.5.1 | Zen 5 | Zen 3, 0.5.1 | Zen 3 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `cortex_4m` | 256 | 9.2 (8.5–13.4) | 10.5 (9.9–11.4) | 12.9 | 13.8, 16.0 |
| `hpc_4m` | 256 | 19.6 (18.5–19.8) | 17.6 (16.2–18.1) | 25.5 | 28.9, 30.9 |
| 32 areas | 256 | 10.1 (9.6–11.1) | 9.8 (8.5–11.1) | 15.8 | 15.8, 14.9 |
| 32 areas, learning | 256 | 22.4 (18.5–22.7) | 15.1 (12.2–16.4) | 27.1 | 24.5, 25.0 |
| 320 areas | 2,560 | 71.8 (70.1–72.9) | 15.0 (14.1–22.1) | 70.7 | 13.9, 17.1 |

Neither machine was quiet. The Zen 5 ran two other processes, and its last row ran for 300 ms. The Zen 3's columns have the three turns of ten in which other tenants left it its cores; the others took up to six times as long.
On 24 workers, 10 core-ns are a real-time factor of 0.44.

At 4×8 with `--machines 1 --rates-from`, a rehearsal's `compute_s` was 0.83 to 1.04 of the real run's, its real-time factor 0.77 to 0.98, and its
memory within 2%, in three runs each of `microcircuit`, `cortex_62k` and the multi-area model. The lowest ratios are `microcircuit`'s.

No machines of 48 cores were available. For 256 of them, [`forecast.py`](../docs/builders/benchmarks.md#a-forecast-for-a-cluster) adds 0.04 ms an interval
to the first row's Zen 3, for 12 messages of 3 µs and 57 kB at 100 Gbit/s. That forecasts a real-time factor of **0.6** with 24 workers a
machine, without saving and without the wait for the slowest machine.

## Replaying learned weights

[promises.md](../docs/checkpoints.md#learned-weights) says when a run replays. A replay takes about two thirds as long as
the run computed for the same steps.

| What | Figure | Method |
| --- | --- | --- |
| A learning delivery | 7 to 9 core-ns | `bench_rank_weights` with 20 learning areas on a busy Zen 5; [single runs](gathering-and-replaying.md) |
| Gathering a weight for a slice, and loading it | 4 and 6 core-ns | The same |

## PyNEST scripts

Wall seconds of [unchanged scripts](../docs/pynest.md), with their imports and plots, on a busy Zen 5. Both simulators had the script's threads.
The rates of `hpc_benchmark.py` depend much on the seed, and were 11 and 19 spikes/s here; over 16 seeds the medians agree.

| Script | Threads | NEST 3.10 | Spikemux | Ratio |
| --- | ---: | ---: | ---: | ---: |
| `brunel_alpha_nest.py` | 1 | 58 (45–76) | 1.8 (1.7–2.2) | 33 |
| `brunel_delta_nest.py` | 1 | 48 (29–61) | 2.0 (1.6–2.0) | 24 |
| `hpc_benchmark.py` | 4 | 30 (23–32) | 4.0 (3.2–4.2) | 7.5 |
| The microcircuit, at its script's scale of 0.2 | 4 | 12.6 (10.6–16.2) | 3.1 (2.8–3.6) | 4.1 |

The next table has milliseconds for one call of a loop, from `bench/features/pynest_loops.py`, as medians and ranges of three runs. The small network
(`--neurons 4000 --indegree 100 --call-ms 2 --calls 200`) ran on two cores of a busy Zen 5. The large one (`--neurons 100000 --indegree 1000 --call-ms 10 --calls 200`) ran on
32 vCPUs of a Zen 3, where it did not reach real time. That column lacks [two later gains](live-kernel.md#making-calls-cheaper).

| Before each call | Small, NEST 3.11 | Small | Large |
| --- | ---: | ---: | ---: |
| Read `n_events` | 8.3 (8.0–8.6) | 0.62 (0.42–0.73) | 13 (11–14) |
| Also set a rate | 5.2 (5.0–5.4) | 1.2 (0.9–1.7) | 12 (12–16) |
| Draw new potentials | 48 (47–77) | 2.1 (2.0–2.3) | 52 (51–62) |
| Read 20 neurons' learned weights | 13 (11–15) | 2.3 (2.1–2.9) | 38 (33–52) |
| Normalise one neuron's input weights | 7.3 (7.0–9.3) | 2.8 (2.6–3.4) | 48 (33–51) |
| Set one neuron's potential and current | 4.2 (4.1–4.4) | 2.0 (1.6–2.1) | 15 (14–16) |
| Set a current for each excitatory neuron | 43 (43–55) | 6.7 (6.7–8.6) | |
| Set the rates of 784 generators | 9.1 (7.4–11) | 26 (23–27) | 37 (36–41) |
| Set one of those rates | 5.2 (4.6–6.4) | 8.3 (6.1–8.5) | 16 (15–21) |

The last two loops are slower than in NEST on the small network. Each generator with a new value of its own costs about 0.03 ms, and each other one that differs from its neighbours up to 0.01 ms whenever one
changes. A call with any change costs 1 to 2 ms, so on a thousand neurons with few synapses, NEST can be as quick.

## Single parts

| What | Figure | Gain | Method |
| --- | --- | ---: | --- |
| The library's delivery in one process of `cortex_4m`, with frames | 19.3 core-ns (19.3–19.8) | 1.05 | `bench_exchange process --workers 24 --bind` |
| The same onto a host's synapses, by `SortedDispatcher` | 58 core-ns (57–58) | 1.41 | With `--threads 24 --host sorted` |
| By `Dispatcher::deliver` | 54 core-ns (53–55) | 1.00 | With `--threads 24 --host dispatcher` |
| Sampling 1,000 neurons of `cortex_62k` every millisecond | 4.8% of the run (−1 to 7%) | | `bench/features/samples.py --threads 32 --duration 2000`, five pairs |
| Two samples of 10M weights | A run of 0.79 s (0.78–0.89); 0.44 s without them | | The same |
| `traces` on them | 3.8 s (3.8–3.9) and 60 MB | | The same |
| A feature's time for a unit of work at ten times the size, by command, Python or library | At most 1.5 times as long in 117 of 130 figures, and 2.2 at worst | | `bench/features/features.py`, once on a busy Zen 5 |

The journal has [each feature's time](every-feature.md) and the figures for [the library inside NEST](sorted-hosts.md#in-nest). Those of the wire format, the neuron update and
the stimuli were last taken [for 0.3.0](figures-of-0.3.0.md#single-parts).

### The heuristic

`bench_exchange sweep` and `memory` ([commands and picture](../docs/builders/architecture.md#sharing-the-work)) compare `auto` with the other settings, at 60 points
that were not used for fitting. The figures are the worst of three runs on an EPYC, in turns with 0.4.0, whose worst were within 8% of them.
The picture is of 0.4.0, on a busy Zen 5.

| `auto`'s | With sending | Delivery alone, which for `by-source` includes unpacking |
| --- | --- | --- |
| Time is at most `off`'s | At all points; 0.80 of it at worst | At 46; 2.4 times at worst. In the picture, the others have at most 0.2 synapses for each source and thread. |
| Time is within 5% of the fastest setting's | At 52; 1.38 times at worst | At 41 |

Its memory is at most 0.46 of `off`'s in a lone process, and 0.69 among many.

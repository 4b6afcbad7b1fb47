# The figures of release 0.3.0

This was `docs/performance.md` in that release, so "now" means 0.3.0. Where today's page has no newer figure, these are the last that were taken.
The next version's runs against it are [at the end](#the-runs-of-040-against-it).

Times are medians of three runs with their range, unless a section says otherwise. The real-time factor is wall seconds
for a second of model time. [benchmarks.md](../docs/builders/benchmarks.md) explains the commands.

| Machine | What it is |
| --- | --- |
| A | A virtual machine with 32 vCPUs of an AMD EPYC (Zen 5, AVX-512, 1 MiB of L2), otherwise idle |
| B | The same with Zen 3 (AVX2, 512 KiB of L2) |
| Cluster | Virtual machines of one or eight Zen 5 cores, joined by tunnels that use those cores. Their speed differs by a factor of two or more, and the network is far slower than a real cluster's. |

All share their hosts with other tenants, who change these times by a factor of two from day to day, and NEST's by three.
So compare only figures that were taken in turns.

## One machine, beside NEST 3.10 and release 0.2.1

600 ms with seed 8128, which was not used for tuning. The programs took turns. Spikemux saved checkpoints and recorded every
spike, and both versions gave the same records. NEST (`-O3 -march=native`) ran at 32×1 with its compact synapses and recorded a sample.

```sh
spikemux run MODEL --out run --seed 8128 --duration 600 --threads 32
bench/whole_runs/whole_runs.py MODEL... --duration 600 --layouts 1x32,4x8 --nest-layouts 32x1   # with that seed in the file
```

| Real-time factor on A | NEST | 0.2.1, 1×32 | Now, 1×32 | 0.2.1, 4×8 | Now, 4×8 | NEST ÷ 0.2.1 | NEST ÷ now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `cortex_62k` | 8.0 (5.6–9.7) | 0.49 (0.46–0.52) | 0.49 (0.47–0.58) | 0.44 (0.44–0.56) | 0.48 (0.44–0.49) | 18× | **17×** |
| `cortex_62k_stdp` | 25 (21–26) | 1.34 (1.27–1.43) | 1.05 (1.05–1.12) | 1.49 (1.37–1.50) | 1.08 (1.03–1.12) | 19× | **24×** |
| `cortex_500k_fanout` | 40 (36–44) | 1.67 (1.64–1.76) | 1.41 (1.22–1.46) | 1.62 (1.56–1.68) | 1.38 (1.33–1.61) | 25× | **29×** |
| `microcircuit` | 5.9 (5.3–6.2) | 0.30 (0.29–0.36) | 0.28 (0.26–0.29) | 0.31 (0.29–0.31) | 0.31 (0.28–0.31) | 20× | **21×** |
| `hpc_56k` | 19 (18–20) | 1.54 (1.51–1.62) | 1.02 (0.99–1.13) | 1.59 (1.50–1.70) | 1.00 (0.98–1.04) | 12× | **19×** |

The last two columns take each version's better layout. They flatter both: on a day when NEST ran faster, 0.2.1 had only 12, 14,
26, 13 and 10 times its speed.

| On A, at 1×32 | Build s: NEST | 0.2.1 | Now | Peak GB: NEST | 0.2.1 | Now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `cortex_62k` | 7.6 | 0.50 | 0.52 | 22.1 | 4.27 | 4.26 |
| `cortex_62k_stdp` | 10.3 | 0.58 | 0.65 | 29.4 | 6.55 | 6.56 |
| `cortex_500k_fanout` | 12.8 | 0.71 | 0.73 | 35.0 | 5.23 | 4.46 |
| `microcircuit` | 4.1 | 0.26 | 0.27 | 12.7 | 2.23 | 1.90 |
| `hpc_56k` | 9.3 | 0.52 | 0.53 | 27.4 | 5.97 | 5.08 |

NEST's memory is summed over 32 processes; it needs less with fewer.

| Real-time factor on B, 1×32 | 0.2.1 | Now | Gain |
| --- | ---: | ---: | ---: |
| `cortex_62k` | 0.88 (0.86–0.93) | 0.87 (0.80–0.99) | none |
| `cortex_62k_stdp` | 2.70 (2.62–2.76) | 1.96 (1.93–2.03) | 1.38× |
| `cortex_500k_fanout` | 2.79 (2.69–2.84) | 2.41 (2.38–2.43) | 1.16× |
| `microcircuit` | 0.50 (0.50–0.51) | 0.44 (0.41–0.44) | 1.16× |
| `hpc_56k` | 2.79 (2.78–2.84) | 1.72 (1.69–1.95) | 1.62× |
| `bench/whole_runs/multi_area.py`: 2,176 projections, lognormal weights, long delays | 4.33 (4.28–4.33) | 4.23 (4.07–4.30) | none |

Some small cases are slower than in 0.2.1:

| Case | Time over 0.2.1's | Method |
| --- | ---: | --- |
| `cortex_small` with delays from 0.1 ms, at 8×1 | 1.08 | Machine A, seven turns. At 1×8 and 2×4, and with its own delays, 0.82 to 1.00. |
| Populations of four neurons | 1.12–1.17 | `bench_dynamics`, the update alone |
| `iaf_psc_delta` with several given weights of one sign | 1.8 | Brunel's network with a third weight, one thread, two turns on a busy machine |

The model's own behaviour limits some runs: `cortex_62k_stdp` runs away after about 7 s of model time and `hpc_56k` after 3 s, in NEST too.

## The full model

`models/cortex_4m.toml`, 4M neurons and 44 billion synapses, on the cluster with `--threads 48`, default options and seed
4099. The versions took turns, and each pair gave the same record. Cells are 0.2.1 → now.

| | 192 machines of one core, 1.5 s | 32 of eight cores, 3 s |
| --- | --- | --- |
| Real-time factor, each pair | 43 → 32, 39 → 31, 50 → 33 | 25 → 31, 23 → 23, 51 → 37 |
| Gain | **1.36×, 1.26×, 1.51×** | **0.82×, 0.99×, 1.39×** |
| Interval, p99, ms | 204 → 169, 186 → 300, 279 → 265 | 92 → 121, 85 → 163, 154 → 148 |
| The mean machine computes, ms an interval | 18.1 → 17.7 | 14.2 → 15.9 |
| The slowest computes | 32 → 30 | 21 → 23 |
| Checkpoint, MB a process | 13.7 → 1.3 | 75 → 7.9 |
| Final save, s | 1.6 (1.4–2.4) → 0.15 (0.12–0.22) | 12 (5–12) → 0.31 (0.30–0.76) |
| Build, s | 21 → 25 | 16 → 13 |
| Largest process, GB | 1.74 → 1.99 | 10.2 → 12.1 |

The gain on one-core machines comes from waiting less, and not from computing less. The largest process grows because `--shares auto`
gives fast machines more neurons. The right column is of commit `24598da`, before the last changes to delivery.

`models/hpc_4m.toml`, in which 29 billion of 45 billion synapses learn, ran once, on 191 one-core machines for 300 ms. It took 2.9 GB a
process at most, and had a real-time factor of 70 before its first save and 171 in all. That save stopped the mean machine for 7 s, and
was still being copied 130 s later; the final save, which waited for it, took 244 s. No other run checked its record.

An interval waits for its slowest machine, and here that is nearly always one whose cores the host has taken away for a while. Lost
packets and checkpoint traffic play no part. `--trace` shows who waited for whom.

### Faults

Each ran once on 256 one-core machines at full load.

| Fault | Outcome |
| --- | --- |
| A pause; a machine cut off, both ways or one; half of them cut off | Every machine named exactly the missing ranks 1.5 to 1.7 s after the standstill |
| Three scattered machines cut off | After 3.4 s, which was 0.15 s after the cut had reached all machines |
| The first machine destroyed, with `--evict-after 10` | A new generation 2.3 s after those 10 s, and simulating again after 24 s, of which the build took 20 |

In the fault simulation, naming takes 1.4 to 1.7 s at 256 and at 1,000 machines (`bench_large_run`).

### 256 machines of 48 cores

No such machines were available. The only prediction is for 0.2.1, from one-core machines: a real-time factor of about 1, with a fit
error of 27% (`bench/scaling/summary.py`). This version has not run on more than 256 real machines; 0.2.0 ran 4,000 processes on 1,000.

## Single parts

| What | Figure | Method |
| --- | --- | --- |
| A static synapse | 6 bytes with drawn weights and delays; 2 with one weight and one delay | `bench_delivery` |
| A delivery in one worker of `cortex_4m` | 5.8 ns, of which 2.3 cannot wait | `bench_delivery`, mean of 46 cluster machines |
| One process of `cortex_4m` on 24 workers, with frames | 14.0 core-ns (13.2–15.1); 0.2.1 took 13.1 (11.8–25.5) | `bench_exchange process --workers 24 --bind`, machine A |
| Its tables | 16 MB; 79 MB for a host that keeps its synapses sorted by thread | The same, and `--workers 48 --host sorted` |
| A delivery through `SortedDispatcher`; through `Dispatcher::deliver` | 46 core-ns (46–47); 36 (34–37) | The same with `--threads 24 --host sorted` or `dispatcher` |
| A host's delivery through `InputSums`, over the simulator's | 1.45 (1.04–1.85) for rows of 340, 1.02 (1.00–1.34) for 43, 0.93 (0.84–1.22) for 5 | `bench_delivery MODEL WORKERS 5 3000 default host`, machine A |
| An entry on the wire | 1.59 bytes at 5 Hz, 0.25 in a full burst | `bench_blocks` |
| Authenticating a TCP message | 24 bytes, and 0.3 µs plus 0.5 ns a byte at each end | `bench_transport --way tcp` |
| An `iaf_psc_alpha` neuron's step, with Poisson input | 0.76 ns with AVX-512, 1.64 with AVX2 | `bench_dynamics`, the least of 12 runs |
| Sampling 1,000 neurons of `cortex_62k` every millisecond | 10% of the run (2–18%) | 1×32 on machine B, nine pairs |
| Currents and varying Poisson rates, 20,000 neurons for 1 s | 0.11–0.43 s; NEST 4–16 s | One thread of a busy machine, three seeds in turns |
| `iaf_cond_exp` with a multimeter, 20,000 neurons for 0.5 s | 0.10–0.48 s; NEST 7–10 s | `bench/features/conductances.py`, 4 threads of a busy machine |
| Peak memory, `plan` ÷ measured | 0.91–1.05; 1.12 for a run of 30 MB | Twelve dense and sparse runs, to most of which its constants were fitted |

[The embedding guide](../docs/builders/embedding.md) has the figures for the library inside NEST.

### The heuristic

`bench_exchange sweep` and `memory` ([commands and picture](../docs/builders/architecture.md#sharing-the-work)) compare `auto` with `off`, and
with `auto` and `on` in either sharing, for 48 threads on 8 workers of machine A. These counts are of 0.2.1, whose tables and
choice are unchanged.

| Of 60 points | The sweep | Worst | Points not used for fitting | Worst |
| --- | ---: | ---: | ---: | ---: |
| Tables and buffers at most `off`'s | 60 | 0.47 | 60 | 0.46 |
| Delivery at most `off`'s | 56 (53–58) | 1.08 | 57 (57–59) | 1.06 |
| Delivery within 5% of the fastest setting's | 55 (51–55) | 1.12 | 56 (55–57) | 1.32 |

`auto` chooses before it knows which sources fire most. Sharing by source needs a core for each worker: with other programs on the
same cores, the worst point took 2.7 times as long as the fastest setting.

## The runs of 0.4.0 against it

The method is that of today's page: an idle Zen 3 with 32 vCPUs, seed 90210, three turns, equal records. Cells are real-time factors.
The new engine had been tuned on a busy Zen 5, and this first measurement elsewhere found two slow paths, for lognormal weights and
for doubles. Commit `b088e98` mended them.

| Model | 0.3.0 | `8ce3378` | 0.3.0, again | `b088e98` |
| --- | --- | --- | --- | --- |
| `lognormal_learning`, 1×32 | 1.32, 1.23, 1.18 | 3.50, 3.49, 3.64 | 1.18, 1.15, 1.16 | 1.56, 1.53, 1.52 |
| 4×8 | 1.10, 1.09, 1.12 | 3.11, 3.12, 3.08 | 1.08, 1.07, 1.05 | 1.18, 1.17, 1.17 |
| Brunel's network with three given weights, 1×1 | 3.46, 3.39, 3.93 | 10.7, 10.4, 10.8 | 3.52, 3.49, 3.51 | 2.87, 2.85, 2.99 |
| Multi-area, 1×32 | 4.52, 4.70, 4.39 | 6.70, 6.55, 6.55 | 4.50, 4.18, 4.14 | 7.63, 7.26, 7.38 |
| 4×8 | 4.31, 4.52, 4.32 | 3.86, 3.82, 3.99 | 4.11, 4.00, 4.06 | 3.61, 3.68, 3.49 |
| `cortex_500k_fanout`, 1×32 | 2.64, 2.60, 2.70 | 2.77, 2.83, 3.20 | 2.49, 2.44, 2.48 | 2.35, 2.37, 2.35 |
| 4×8 | 3.50, 3.08, 2.66 | 2.71, 2.45, 2.43 | 2.42, 2.41, 2.39 | 1.81, 1.75, 1.84 |

At `b088e98`, the multi-area model at 1×32 spends 43% of its time waiting for other workers, and 13% at 4×8. The other models were timed
at `8ce3378` only, and the rehearsals at `68544c7`.

| Rehearsed, core-ns a delivery | `df52cea`, with 0.3.0's engine | `68544c7` |
| --- | --- | --- |
| `cortex_4m`, 256 × 48 on 24 workers | 17.6, 16.5, 16.8 | 15.8, 15.6, 15.4 |
| `hpc_4m`, the same | 26.8, 25.8, 30.7 | 28.9, 27.5, 29.2 |
| `cortex_4m`, 32 × 48 on 8 workers | 8.6, 10.6, 11.8 | 6.7, 7.2, 6.9 |
| `hpc_4m`, the same | 13.5, 21.7, 20.0 | 10.4, 12.8, 11.8 |

A bare probe of the first row's shape took 8.2, 8.0 and 8.4 in the same turns. Its scattering took 4.4 of that, where the engine's
`deliver` phase takes 11.4.

One sitting was void, since the host took the cores away for hundreds of core-seconds. There a rehearsal's `compute_s` was 0.33 to 0.45 of
the real microcircuit's and 0.85 to 0.95 of the other two models', and the forecast for 256 × 48 was 0.78 to 1.24. Repeated on a quiet host, it was 0.69.

All of these runs came before `58d46a0`, which changes the claims of dense rows and the counting of connections.

The final code, `58d46a0`, in turns with 0.3.0 on the same kind of machine:

| Model | 0.3.0, 1×32 | `58d46a0` | 0.3.0, 4×8 | `58d46a0` |
| --- | --- | --- | --- | --- |
| `cortex_500k_fanout` | 2.79, 2.49, 2.72 | 2.62, 2.56, 2.65 | 2.81, 2.44, 2.51 | 2.08, 2.14, 2.05 |
| `lognormal_learning` | 1.16, 1.13, 1.11 | 1.54, 1.43, 1.51 | 1.16, 1.08, 1.11 | 1.12, 1.10, 1.09 |
| Multi-area | 4.50, 4.24, 4.40 | 6.88, 6.45, 6.78 | 4.19, 4.01, 4.29 | 3.99, 4.06, 3.95 |

Of the four pairs of `cortex_4m` on 32 × 8 cores, the three of 3 s ran `4f4f2a5`, and the fourth and the unpaired run `58d46a0`. `hpc_4m` ran
`68544c7` there, but for the run on 64 processes. All runs on 256 machines are of `58d46a0`.

# The figures of release 0.2.1

This was `docs/performance.md` in that release. Where today's page has no newer figure, these are the last that were taken.

Times are medians of three runs with their range, unless a section says otherwise. The real-time factor is wall seconds
for a second of model time. [benchmarks.md](../docs/builders/benchmarks.md) explains the commands.

| Machine | What it is |
| --- | --- |
| A | A virtual machine with 32 vCPUs of an AMD EPYC (Zen 5, AVX-512, 1 MiB of L2), otherwise idle |
| B | The same with Zen 3 (AVX2, 512 KiB of L2) |
| Cluster | One-core virtual machines with 4 GiB, joined by tunnels that use that core. Their speed differs by a factor of two or more, and the network is far slower than a real cluster's. |

All share their hosts with other tenants. Every interval waits for the slowest core, so one busy core can double a time.

## Beside NEST 3.10

Machine A, 600 ms of model time with seed 314, which was not used for tuning. The two simulators took turns. Spikemux saved
checkpoints and recorded every spike; NEST (`-O3 -march=native`) used its compact synapses and recorded a sample.

```sh
bench/whole_runs/whole_runs.py MODEL... --duration 600 --repeats 3 --layouts 1x32,4x8,32x1 --nest-layouts 32x1,4x8
```

| Real-time factor | NEST 32×1 | NEST 4×8 | 1×32 | 4×8 | 32×1 | Best ÷ best |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `cortex_62k` | 2.89 (2.78–3.22) | 3.08 (3.02–3.16) | 0.30 (0.27–0.31) | 0.25 (0.24–0.25) | 0.24 (0.24–0.28) | **12×** |
| `cortex_62k_stdp` | 10.6 (8.4–11.7) | 10.5 (9.9–11.3) | 0.84 (0.80–1.00) | 0.77 (0.76–0.81) | 0.88 (0.79–0.91) | **14×** |
| `cortex_500k_fanout` | 23.5 (22.7–24.1) | 31.9 (24.8–37.8) | 1.01 (0.96–1.49) | 0.91 (0.87–1.05) | 1.23 (1.01–1.48) | **26×** |
| `microcircuit` | 3.27 (3.19–3.76) | 3.66 (3.20–4.97) | 0.26 (0.23–0.26) | 0.25 (0.22–0.26) | 0.26 (0.21–0.28) | **13×** |

| Best layout's median | Build s, NEST | spikemux | Factor | Peak GB, NEST | spikemux | Factor |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `cortex_62k` | 4.6 | 0.24 | 19× | 17.5 | 4.27 | 4.1× |
| `cortex_62k_stdp` | 6.8 | 0.28 | 24× | 24.7 | 6.56 | 3.8× |
| `cortex_500k_fanout` | 11.6 | 0.41 | 29× | 21.5 | 5.24 | 4.1× |
| `microcircuit` | 3.6 | 0.18 | 20× | 8.3 | 2.23 | 3.7× |

- Other tenants of the host change these times by a factor of two or three, and NEST's more than ours. This series is the one in which
  NEST was fastest.
- `cortex_62k`'s rate depends on the seed. Here it was 6.8 Hz against NEST's 6.5; over eight other seeds, 6.5 ± 0.4 against
  6.3 ± 0.3.
- `cortex_62k_stdp` is not stable: its rate climbs, and reaches hundreds of Hz after about 7 s. NEST runs away on it too:
  with `lambda = 0.1`, the rate passed 12 Hz after 1.8 s and 2.6 s in two NEST runs, and after 1.6 s here.
- Machine A reads random rows of 2 KiB at 154 GB/s (`bench_memory_bandwidth`). A second of `cortex_62k` reads 28 GB of
  synapses, which would allow a factor of 0.18, or 16 times NEST's speed. The best layout takes 1.3 times that.

`microcircuit` at 1×4, from 500 to 2,500 ms, fires at these rates:

| Hz | L23E | L23I | L4E | L4I | L5E | L5I | L6E | L6I |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| spikemux | 0.90 | 2.97 | 4.37 | 5.87 | 7.68 | 8.62 | 1.12 | 7.83 |
| NEST | 0.87 | 2.94 | 4.37 | 5.87 | 7.68 | 8.61 | 1.14 | 7.83 |

## Beside the first working version

Machine B. The baseline, commit `4797abc`, and this version took five turns each, and gave the same records. Builds took up to 6% longer,
and peak memory was within 7%.

`spikemux run models/MODEL.toml --out run --seed 314 --threads 32 --duration 600`

| Real-time factor | Baseline | Now |
| --- | ---: | ---: |
| `cortex_62k` | 1.85 (1.81–2.28) | 1.22 (1.17–1.36) |
| `cortex_62k_stdp` | 5.72 (5.52–5.85) | 3.51 (3.33–3.81) |
| `cortex_500k_fanout` | 4.55 (4.45–4.83) | 3.53 (3.34–3.76) |
| `microcircuit` | 1.33 (1.19–1.56) | 0.69 (0.61–0.76) |

## On many machines

On the cluster, with 48 threads a process and default checkpoints.

### The full model

`models/cortex_4m.toml`, 4M neurons and 44 billion synapses, at 256×48 on 256 machines, for 1 s of model time (6.05 Hz):

| Shares | Real-time factor | Build, s | Peak a process | Interval, mean | p99 | Slowest machine's computing |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Equal, the default | 23.2 (22.9–23.9) | 16.2 (13.2–16.3) | 1.33 GB | 35 ms | 113 ms (109–122) | 21 ms (20–22) |
| `balanced_shares`, one run | 21.6 | 12.0 | 2.35 GB | 32 ms | 121 ms | 18 ms |
| Equal, on a second, slower cluster | 32.5 (32.3–32.6) | 15.8 (15.7–16.6) | 1.33 GB | 49 ms | 219 ms (204–223) | 26 ms (23–28) |

On the first cluster, the mean machine computes for 11 ms of an interval and waits for 23. An interval takes 1.11 times (1.08–1.205)
the slowest machine's computing plus the bare exchange that was timed right after each run; on the second, 1.24 times (1.14–1.32).

The record and delivery digests were the same at 251×7, at 254×48 on 127 machines, and in one run at 256×48 with these faults:

| Fault | Simulating again after | Model time computed twice |
| --- | ---: | ---: |
| Three machines cut off for 5 s | 6 s | none |
| A machine loses power | 6 s | 224 ms |
| A machine is replaced by a new one, which takes 42 s to come | 52 s | 44 ms |

Another run gave that record through three faults of 14 s: 3 and then 10 scattered machines cut off together, and the whole network down.
Every side named exactly the others, at one done step, within 2.1 s of ordering a cut and 2.4 s of ordering the outage. That
includes up to 1.9 s in which the fault spread.

### 4,000 processes on 1,000 machines

A stand-in of 64,000 neurons × 7,200 synapses ran at 4,000×2 for 450 ms, with `--audit`, on 1,000 machines and on 256 of them in
turns. It computes for 0.1 ms an interval, so an interval is nearly all exchange.

| Machines | Processes on a core | Interval, mean, ms | p99, ms |
| ---: | ---: | ---: | ---: |
| 256 | 15 or 16 | 36.2 (34.8–47.6) | 142 (104–154) |
| 1,000 | 4 | 25.5 (24.5–25.9) | 75 (72–84) |

The cluster's speed drifts: in a series a few minutes earlier, both took about 1.6 times as long.

All runs equalled the reference. So did one of 9 s on 1,000 machines, in which one lost its power and its disk, and two were cut off for
half a minute. It was simulating again 2 s after the emptied machine's `resume`.

### The bare exchange

`bench_bare_exchange` on 256 machines, 117 spikes from each. Rows without a range ran once.

| Exchange | Messages a process | Mean, ms | p50, ms | p99, ms |
| --- | ---: | ---: | ---: | ---: |
| Direct, 28 entries of 8 bytes for each spike, as with `off` | 255 | 172 | 170 | 259 |
| Direct, compressed | 255 | 89 | 88 | 150 |
| Routed, the default | 12 | 9.8 (9.5–10.7) | 7.3 (7.0–7.5) | 67 (47–115) |
| The same on the second cluster | 12 | 13.5 (13.1–15.3) | 9.9 (9.1–10.1) | 105 (103–131) |
| Routed, on 1,000 machines, during that slower series | 14.9 | 25.5 | 20.0 | 114 |

### Weak scaling

`bench/scaling/study.py`'s stand-in for 300 ms; `off` on 256 machines ran once. Phases are the mean process's, in ms an
interval. They include time in which the tunnel had the core.

| Machines | Setting | Real-time factor | Update | Deliver | Exchange | Wait | p50, ms | p99, ms | kB sent | Peak MB |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 4 | `off` | 3.25 (3.13–3.51) | 0.7 | 1.5 | 0.8 | 1.8 | 4.6 | 13 | 93 | 87 |
| | direct | 1.11 (1.08–1.46) | 0.5 | 0.2 | 0.2 | 0.7 | 1.5 | 7 | 0.8 | 36 |
| | routed | 1.28 (1.27–1.34) | 0.6 | 0.1 | 0.2 | 1.0 | 1.6 | 16 | 0.8 | 37 |
| 16 | `off` | 11.6 (11.0–11.6) | 0.9 | 6.4 | 2.3 | 7.7 | 16 | 37 | 480 | 223 |
| | direct | 3.88 (3.82–4.05) | 0.7 | 0.6 | 0.9 | 3.5 | 4.6 | 28 | 4.1 | 100 |
| | routed | 3.03 (2.67–3.06) | 0.6 | 0.5 | 0.3 | 3.1 | 3.9 | 17 | 3.6 | 100 |
| 64 | `off` | 93 (91–95) | 1.4 | 32 | 11 | 96 | 114 | 380 | 2,011 | 817 |
| | direct | 15.8 (15.4–16.0) | 1.3 | 2.7 | 3.5 | 16 | 21 | 99 | 17 | 348 |
| | routed | 7.32 (6.99–7.44) | 1.0 | 1.8 | 0.5 | 7.5 | 11 | 25 | 14 | 350 |
| 256 | `off` | 831 | 4.0 | 184 | 51 | 1,006 | 1,216 | 2,466 | 8,084 | 3,214 |
| | direct | 83.8 (83.7–84.5) | 5.0 | 22 | 21 | 77 | 123 | 271 | 70 | 1,321 |
| | routed | 24.9 (23.3–26.5) | 2.6 | 8.8 | 1.0 | 25 | 35 | 146 | 56 | 1,326 |

![Weak scaling](scaling.png)

### A prediction for 256 machines of 48 cores

**This is a prediction, not a measurement.** `bench/scaling/summary.py` fits these costs of an interval to the study: 29 ns a
neuron, 5.1 ns a delivery, 118 ns an entry and 0.15 ms a message. Waiting for the slowest machine adds
0.72 × √(2 ln machines) times the computing. A run left out of the fit is off by 27% on average and by 72% at most; a
compressed one by 17% and 37%.

With 2 µs a round, 1 µs a message, 100 Gbit/s and 50% efficiency within a machine, it gives `cortex_4m` at 5 Hz a real-time
factor of **1.0** (routed), 1.2 (direct) and 11 (`off`). So it cannot say on which side of real time a run will fall.
Computing is 0.29 of that 1.0. The rest is almost all the waiting fitted to these uneven virtual machines.

## The exchange alone

### One process of `cortex_4m`

`bench_exchange process --workers N --bind`: 4M sources, 172M synapses on 48 threads, uneven rates, 1.3M deliveries an
interval. Times are core-ns (wall time × vCPUs in use) for a delivery, from the exchange of frames to the neuron's input.
The tables take 16.3 MB, and at most 48 MB with what the build needs.

| Workers | Machine A | Of which frames | Reading the rows alone | Machine B | Reading the rows alone | Buffers, MB |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 4.4 (4.1–4.4) | 0.3 | 1.9 | 7.0 (6.5–8.8) | 2.3 | 0.8 |
| 8 | 6.3 (6.1–7.2) | 0.6 | 2.4 | 12.1 (11.9–12.4) | 4.2 | 4.7 |
| 24 | 10.3 (9.9–10.8), six runs | 1.7 | 3.4 | 19.5 (18.9–20.1) | 6.8 | 13.8 |
| 48, unbound on 32 vCPUs | 23.9 and 25.4 | 2.6 | 7.9 | 37 (36–39) | 11.8 | 15.8 |

- The runs on one worker and on machine B had `--intervals 40`, and that worker on machine A was not bound.
- One core handles the frames while the others wait. Three quarters of that is sending to the made-up processes.
- Machine A's vCPUs wander over many of the host's last-level caches: a cache line takes 50 ns between two that share
  one, and 210 ns between most pairs. No pair was as close as two threads of one core.

The same through each [interface for hosts](../docs/builders/embedding.md#ways-to-take-deliveries), on machine A, with `--host HOST
--intervals 40`. In brackets is the factor over the visitor above, which the simulator uses.

| Host | 1 worker | 8 workers | 24 workers | Its layer on many workers, MB |
| --- | ---: | ---: | ---: | ---: |
| `split`: `Dispatcher::deliver_split` | 5.0 (1.1×) | 7.6 (1.2×) | 12.4 (1.2×) | 172 |
| `dispatcher`: `Dispatcher::deliver` | 6.2 (1.4×) | 20 (3.2×) | 24 (2.3×) | 172 |
| `canonical` | 9.1 (2.1×) | 38 (6.0×) | 54 (5.3×) | 173 |
| `own-order` | 13.7 (3.1×) | 17 (2.7×) | 26 (2.6×) | 859 |

A worker has only 5.4 or 1.8 synapses in a row here, so the last three pay a page look-up and a cache miss for every few
deliveries.

### The heuristic

`bench_exchange sweep` and `memory` ([commands and picture](../docs/builders/architecture.md#sharing-the-work)) compare `auto` with `off`, and
with `auto` and `on` in either sharing. The settings take turns every 32 intervals, of which the last 16 count, and a ratio is the median over
those turns. 48 threads run on 8 workers. Settings whose tables have the same sizes and counts count as one. Delivery leaves out the sender's work, where `off` finds its rows.

| | The sweep's 60 points | Worst | 60 points not used for fitting | Worst |
| --- | ---: | ---: | ---: | ---: |
| Tables and buffers at most `off`'s, on one process | 60 | 0.47 | 60 | 0.46 |
| The same among 12 to 256 processes | 60 | 0.85 | | |
| Delivery at most `off`'s | 56 (53–58) | 1.08 (1.07–1.34) | 57 (57–59) | 1.06 (1.03–1.09) |
| Delivery within 5% of the fastest setting's | 55 (51–55) | 1.12 (1.10–1.34) | 56 (55–57) | 1.32 (1.23–1.36) |
| The same with sending | 58 (58–59) | 1.12 (1.06–1.12) | 57 | 1.31 (1.23–1.35) |

- The sweep ran on machine A, and the count among many processes once. Only one point missed in all three runs, by 7 to 8%:
  2 threads with hubs, at 0.01 synapses for each source and thread. The picture shows the last run.
- The other points are `--workers 5 --threads 4,10,40 --types 1,3,200 --types-with-hubs 8 --fan-outs 0.03,0.2,2,15,60 --seed 1234
  --builds 2`, on a fresh virtual machine. Two missed in every run, both with 8 types, hubs, and 15 synapses for each source, type
  and worker. That is near the tie between the sharings, and `auto` chooses before it knows which sources fire most.
- Sharing by source needs a core for each worker. In a sweep with other programs on the same cores, only 50 points were within 5%,
  and the worst took 2.7 times as long as the fastest setting.

### Entries

An entry takes 1.59 bytes at `cortex_4m`'s size and 5 Hz, and 0.25 in a full burst (`bench_blocks`). On
`cortex_500k_fanout` at 32×48, `--compression off` sends 28.4 times as many entries.

### Latency on one machine

Machine B, `bench_bare_exchange --processes 32 --spikes 1 --steps 1 --sources 2400 --intervals 50000`:

| Options | p50, µs | p99, µs |
| --- | ---: | ---: |
| None: stages of four | 7.0 (6.9–7.4) | 50 (46–55) |
| `--routing direct` | 22.7 (22.6–23.0) | 105 (102–120) |
| `--ack-round`: acknowledgements in a round of their own | 12.1 (12.0–12.6) | 73 (71–85) |

### Bursts

Machine B, `bench_bursts --processes 16 --machines 16 --tcp-only --routing direct`: 201 intervals over loopback TCP. In a burst,
all 15,625 sources of a process fire. The median interval took 0.20 to 0.25 ms throughout.

| Bursts | Design | Resend rounds | MB sent | Mean interval, ms | Longest, ms |
| --- | --- | ---: | ---: | ---: | ---: |
| All processes, once | Fixed buffer | 2 | 152 | 0.40 (0.39–0.41) | 22.4 (19.8–25.9) |
| | Plain frames | 0 | 78 | 0.29 (0.27–0.29) | 11.8 (11.7–13.0) |
| | Packed frames (ours) | 0 | 14 | 0.24 (0.23–0.24) | 4.0 (3.8–4.0) |
| All, every tenth interval | Fixed buffer | 21 | 1,849 | 1.73 (1.70–1.81) | 15.8 (15.7–17.5) |
| | Plain frames | 0 | 644 | 0.82 (0.79–0.87) | 8.6 (8.4–9.1) |
| | Packed frames (ours) | 0 | 58 | 0.47 (0.46–0.49) | 2.9 (2.8–3.7) |
| One, every tenth interval | Fixed buffer | 21 | 1,849 | 1.84 (1.73–1.85) | 11.8 (11.2–11.8) |
| | Plain frames | 0 | 86 | 0.28 (0.28–0.31) | 3.6 (2.0–3.7) |
| | Packed frames (ours) | 0 | 15 | 0.23 (0.22–0.24) | 0.5 (0.5–2.3) |

## Checkpoints

Machine B with an ext4 disk, at 4×8. The default took turns with `--checkpoint-every never`.

| | `cortex_62k`, `never` | Default | `cortex_62k_stdp`, `never` | Default |
| --- | ---: | ---: | ---: | ---: |
| Length of a run | 32 s of model time | | 150 s of wall time | |
| Real-time factor | 0.854 (0.851–1.536) | 0.869 (0.843–1.029) | | |
| Periodic saves | 0 | 2 or 3, of 30–47 MiB | 0 | 3 to 7, of 3.3 GiB |
| Share of the run in `phase_s.checkpoint` | 0.14% | 0.28% | 0.01% | 3.6% (2.7–4.4) |
| Interval, p99, ms | 4.4 (4.4–7.1) | 4.4 (4.2–5.3) | 759 (751–776) | 759 (742–776) |
| Longest interval, ms | 11.5 (11.0–18.3) | 18.5 (16.0–25.0) | 1,010 (970–1,130) | 1,550 (1,540–3,770) |
| Longest unsaved span, s | | 9.05 | | 53 (28–82) |
| Final save, s | 0.03 | 0.04 | | 1.7 (1.5–2.0) |

The plastic runs include the model's runaway, which sets their long intervals. The share leaves out work in the
background.

After a kill, `cortex_62k` simulates again within 1.2 to 1.6 s and `cortex_62k_stdp` within 2.3 to 6.2 s, on a machine A
under heavy other load, where building took 3.3 s.

## How well `plan` predicts

| Run | Peak memory, predicted ÷ measured |
| --- | ---: |
| The four models above, at 1×32, 4×8 and 32×1 | 0.93–0.99 |
| `cortex_4m` at 256×48 | 0.96 |
| `cortex_500k_fanout` at 32×48 | 1.07 |
| The same with `--compression off` (426 MB) | 0.94 |
| The weak-scaling stand-in with `off`, 16 and 64 processes on one machine (225 and 825 MB) | 0.98, 0.92 |
| 100 `tsodyks2_synapse` types for each of 40,000 neurons, at 1×4 | 0.93 |
| 1M neurons × 10 synapses at 8×4, a peak of only 65 MB | 0.82 |

Its entries for `cortex_500k_fanout` are within 0.2%, with and without compression. It answers for `cortex_4m` in 0.03 s.

## Every feature

`bench/features/features.py --repeats 3` at 1×4, on a machine A under heavy other load: wall time for a unit of work, mostly the best
of three. Repeating it moved single figures by up to a factor of two. Networks have 40,000 neurons × 1,000 synapses at 25 Hz unless a
row says otherwise. Growth compares the time for a unit with that of an input a tenth the size: 1 is in proportion, and less
means that fixed costs still count. Peak memory for a unit grew in no case.

| Unit | Case | ns | Growth | Peak MB |
| --- | --- | ---: | ---: | ---: |
| Synapse built | `fixed_indegree`, `fixed_total_number`, `pairwise_bernoulli`, `all_to_all` | 3.7–12 | 0.3–0.8 | 264–317 |
| | The second and third with 1M neurons × 10 | 24–35 | 0.4–0.5 | 254 |
| | `one_to_one`, with building its 2M neurons | 111 | 0.4 | 337 |
| | 500 populations, 10,000 projections | 14–21 | 0.8 | 393 |
| | An edge file of 10M unsorted rows | 177 | 0.8 | 370 |
| | The same from Python's arrays, with a short run | 1,420 | 1.0 | 701 |
| | 20,000 generators, populations and projections for 2M synapses: mostly parsing | 1,200 | 0.9 | 175 |
| Neuron and step | The three `iaf_psc` models, 400,000 neurons | 0.26–0.37 | 0.8–0.9 | 73–83 |
| | With time constants of their own | 0.83 | 1.3 | 115 |
| | With Poisson input from 10 Hz to 1 MHz | 0.40–1.2 | 0.7–1.1 | 92 |
| | 100 spike generators with drawn delays, 3.3 spikes a step | 8.1 | 1.4 | 99 |
| Delivery | `static_synapse`, in 1 or 1,000 types | 1.1, 1.2 | 1.2, 1.0 | 354, 357 |
| | `tsodyks2_synapse`, in 1 or 100 different types | 1.6, 6.5 | 0.7, 0.9 | 364, 777 |
| | `stdp_pl_synapse_hom`, in 1 or 100 types | 4.4, 11 | 1.1, 1.0 | 593, 1,053 |
| | Delays of 0.1 ms, or up to 20 ms, or up to 1 s | 0.86, 1.4, 2.0 | 0.8, 0.9, 1.3 | 264, 532, 4,851 |
| | To a `parrot_neuron`, whose spike is sent and recorded | 23 | 0.9 | 84 |
| | `reference`, on one thread | 13 | 1.2 | 534 |
| Synapse resumed and saved | Static, STDP, 100 `tsodyks2_synapse` types | 7.0, 24, 30 | 0.3–0.7 | 327, 615, 962 |
| Row of `weights` | 10M rows | 103–136 | 0.7–0.9 | 18 |
| | One of 100 STDP types | 641 | 0.3 | 18 |
| Spike, of 100M | Firing and recording | 22 | 0.7 | 51 |
| | `spikes` as `text`, `nest`, `gdf` or `binary`, to `/dev/null` | 2.3–8.2 | 0.5–1.3 | 17 |
| | `spikes` as `sonata`, to a file | 25 | 0.9 | 32 |
| | `plot`, `compare` | 3.8–7.6 | 0.3–0.8 | 17–40 |
| | Python's arrays | 24 | 1.0 | 1,734 |

- A whole run of a tiny model takes 30 to 39 ms, or 21 ms in a build without HDF5 and cairo.
- Many different plastic types for each source make short rows, and each row costs its own cache misses.
- A delivery takes 8 bytes until it arrives, which is the memory of long delays.
- At four times the size, a unit of the spike generators took 9.1 ns and of the reference 18 ns.

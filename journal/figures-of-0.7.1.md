# Figures of 0.7.1

The manual had these until 0.10.0. Unless stated otherwise, they are medians and ranges of three runs of 0.7.1 on virtual machines, taken in turns with what they are compared to.

## Beside NEST

These are real-time factors on 32 cores of an AMD Zen 5. spikemux saved checkpoints and recorded every spike. NEST was built with `-O3 -march=native`, and recorded a sample.
`areas_learning` comes from `bench/whole_runs/areas.py 16 --scale 0.025 --learning`.

```sh
bench/whole_runs/whole_runs.py MODEL... --duration 500 --layouts 1x32 --nest-layouts 32x1 --beside PROGRAM
```

| Model | spikemux | 0.5.1 | First working version | NEST 3.11 |
| --- | ---: | ---: | ---: | ---: |
| `cortex_62k` | 0.436 (0.417–0.448) | 0.498 (0.463–0.541) | 1.03 (0.836–1.1) | 13.2 (13–13.7) |
| `hpc_56k` | 0.957 (0.923–1.01) | 1.05 (0.946–1.24) | 2.53 (2.32–2.83) | 25 (14.2–25.8) |
| `microcircuit` | 0.246 (0.24–0.254) | 0.28 (0.276–0.283) | 0.825 (0.592–1.01) | 6.83 (6.03–8.65) |
| `cortex_500k_fanout` | 2.05 (1.33–2.07) | 1.82 (1.74–1.92) | 3.79 (3.12–3.98) | 62.3 (58.4–70) |
| `areas_learning` | 1.43 (1.29–3.63) | 4.12 (2.94–5.22) | 5.49 (3.96–5.52) | 39.6 (39.1–40.2) |

## The suite

Thirteen varied models ran on 32 cores of a Zen 3, by `bench/suite/suite.py ddb4ab74 9281f80 --seed 83 --core-s 24`. Compared with the faster of 0.4.0 and 0.5.1,
they took 0.73 of the time in the geometric mean, 0.45 at best and 1.01 at worst. The six that have areas or learn took 0.68.
Three large models take 20 to 35% longer with the default layout than with `--processes 4 --threads 8`.

## Learning areas on real machines

`bench/whole_runs/areas.py 10 --learning` ran for 6 s on eight Zen 5 machines of eight cores, each with 8.7 GB of learned weights. It took 10.7 core-ns an event (10.6–10.8),
and 0.5.1 took 13.3 (11.8–15.0). Such short runs save few weights. In a longer one, saving took 17% of the time, over a network of about 100 MB/s.

## Time lost to faults

The table has the seconds from a fault until the run was where it had been. The same model, with `--scale 0.05` and `lambda` 0.0005, ran for 70 minutes on five machines of two cores.

| Fault | How often | Seconds |
| --- | ---: | ---: |
| A pause or a cut of 10 s | 4 | 10 |
| A process is killed | 5 | 49–62 |
| A machine loses power for 5 s | 4 | 55–65 |
| It loses its disk too | 6 | 63–72 |
| It is evicted after 45 s | 1 | 140 |

## PyNEST scripts

These ran side by side on separate cores of a Zen 5. A ratio is NEST's time over spikemux's.

Wall seconds of unchanged scripts, with imports and plots: `python -m spikemux.nest --threads T SCRIPT`. The microcircuit is run_microcircuit.py of INM-6/microcircuit-PD14-model at 849185b3.

| Script | Threads | NEST 3.11 | Spikemux | Ratio |
| --- | ---: | ---: | ---: | ---: |
| `brunel_alpha_nest.py` | 1 | 101 (91.4–111) | 2.53 (2.45–2.77) | 40 |
| `brunel_delta_nest.py` | 1 | 102 (93.4–103) | 3.01 (2.82–3.64) | 34 |
| `hpc_benchmark.py` | 4 | 42.1 (41.2–42.2) | 3.83 (3.09–4.11) | 11 |
| The microcircuit, at its script's scale of 0.2 | 4 | 13.9 (12.9–16.1) | 3.4 (3.38–3.7) | 4.1 |

Milliseconds a call, on two cores: `bench/features/pynest_loops.py --neurons 4000 --indegree 100 --call-ms 2 --calls 200`

| Before each call | NEST 3.11 | Spikemux | Ratio |
| --- | ---: | ---: | ---: |
| Read `n_events` | 11 (10.4–12.3) | 1.04 (0.736–1.31) | 11 |
| Also set a rate | 8.68 (6.77–9.4) | 2.39 (1.68–2.55) | 3.6 |
| Draw new potentials | 61 (56.5–65.6) | 3.59 (2.74–4.07) | 17 |
| Read 20 neurons' learned weights | 25 (18.6–27.9) | 4.83 (3.37–6.44) | 5.2 |
| Normalise one neuron's input weights | 13.6 (10.4–16) | 6.9 (4.02–8.29) | 2 |
| Set one neuron's potential and current | 6.8 (5.36–8.5) | 3.13 (2.26–4.2) | 2.2 |
| Set a current for each excitatory neuron | 69.1 (46.8–70.7) | 6.97 (5.75–9.76) | 9.9 |
| Set the rates of 784 generators | 16.5 (10.3–17.9) | 26.1 (25.6–35.9) | 0.63 |
| Set one of those rates | 9.97 (6.93–10.3) | 8.18 (6.86–11) | 1.2 |

With `--neurons 100000 --indegree 1000 --call-ms 10 --calls 100` on 32 cores of a Zen 3, a call with a new rate takes 5.5 ms (5.5–6.3), which is faster than real time.

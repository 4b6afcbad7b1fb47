# Rehearsing one rank

Users could not tell from one node how fast their model would run on 256, and nobody had timed the real engine with 48 workers on
rows of 43. The only forecast was a fit to one-core machines, with an error of 27%.

**The baseline for the engine's speed is commit `df52cea`:** the first `rehearse`, on the engine of release 0.3.0. Give both sides of a
comparison the same `--rate`, since the warm-up has changed since.

## Who plays the other ranks

| Option | Verdict |
| --- | --- |
| Real ranks without synapses, as threads | Not built. 255 of them would relay during the timing, on the cores and in the memory that are being measured. |
| One other rank with all other neurons | Not built. One block in place of 255 is unpacked by one worker, and the plan is not the real one. |
| A transport that echoes the rank's messages | Not built. A rank that pools its machine's frames receives before it sends. |
| **A transport that brings frames made beforehand** | It takes the rank's real plan when that subscribes, so it follows any routing. Collectives have an empty plan. That takes three branches at set-up, and none in an interval. |

Frames are made in batches of 2 MB while the clock stands. Making them before each interval would give the workers untimed
moments to draw ahead, and making all at the start would add 40 MB for each second of `cortex_4m`.

With `--machines`, all ranks of the rank's machine play side by side, since they share its caches and memory.

## The rates

The rank's neurons are a fair sample of every population, so the made-up rates can follow theirs. Mean rates in Hz:

| The others follow | `cortex_4m` | `microcircuit` | `multi_area.py` | `hpc_56k` |
| --- | --- | --- | --- | --- |
| A real run | 6.0 | 3.3 | 17.1 | 7.7 |
| Step by step | 9.7 on 1,024 | 6.4 on 64 | | 394 on 32 |
| With a lag of 40 ms | 4.7–6.6 on 256 | 3.0 on 64 | | 9.6 on 32 |
| The same, pooling populations within 10% and their sampling error (`df52cea`) | 5.9–6.4 on 256 | 2.9–3.3 on 32 | 15–35 on 16, 31–67 on 64 | |
| **The same, pooling those with equal parameters and input** | 6.1–6.3 on 256 | 3.0–3.2 on 32 | 16.5–17.2 on 16, 16.8–17.7 on 64 | 8.3 on 16 |

Ranges are over three or four ranks.

- **Following step by step fails.** Each own spike stands for hundreds at once, and that noise drives the network. Lags of a few ms
  were worse: up to 67 Hz for `cortex_4m`.
- **A wrong guess.** The first 4.7 Hz looked like the rate of a network without its oscillation. Other ranks gave up to 6.6, so it was
  the sample's error: 2% between the excitatory and the inhibitory sample moves all rates by 15%.
- **Pooling by measured rates came too late** for areas with a few dozen neurons on the rank: they had run away by then.

## The rank's own rate

Learning costs more when its targets fire more, and under given rates a balanced network's neurons fall silent or race. So the warm-up
shifts spikes between excitatory and inhibitory populations, at the same mean, until the rank has that mean too.

| Search | Result |
| --- | --- |
| An integrator with a fixed gain | It must be slow enough for `hpc_4m`, and left a small network at 20 Hz for 17. |
| Steps by the error's sign, which grow and shrink (`df52cea`) | It finds the median. `cortex_62k`, whose rate is skewed, ended at 9.1 Hz for 7.0. |
| **Steps in proportion to the error, with a gain that grows and shrinks** | 6.9 for 7.0. The worst was `hpc_56k`, with 12.4 for 10. |

## Against real runs

500 ms on 4 × 2 at commit `d567178`, with `--machines 1 --rates-from`, three times each, as a multiple of the real run's figure. Other programs kept all 32
cores of the machine busy, so the two ran at the same time, and `perf` counted the time that their simulating code had a core.

| Model | Deliveries | Peak memory | Time on a core | `compute_s` |
| --- | ---: | ---: | --- | --- |
| `cortex_62k` | 1.01 | 0.98 | 0.98, 0.99, 1.09 | 0.81, 0.78, 0.97 |
| `microcircuit` | 0.99 | 0.99 | 0.80, 0.95, 1.10 | 0.68, 0.80, 1.13 |
| `multi_area.py` | 0.99 | 0.99 | 0.94, 0.92, 1.00 | 0.86, 0.77, 0.95 |
| `cortex_62k_stdp` | 0.96 | 1.05 | 1.09, 1.16, 1.05 | 0.90, 0.91, 0.89 |

The last row's time on a core includes part of the reset after the warm-up. `compute_s` is wall time, and a real run's is that of its
slowest rank. Its ranks also give their cores away whenever they wait, which is the likely cause of the gap on a busy machine; in turns
instead of at the same time, the ratio was 0.63 to 1.05, and as low as 0.33 on 8 × 1 with the engine of 0.3.0.

## Phases

`phase_s` held each phase's maximum over the processes, which cannot add up. It now has the phases of the process that computed
longest. The first rehearsal on 24 workers then showed 38% of `wait`, without any peer: a worker that had contributed waited for the
last one inside the exchange. That time now goes to `wait_for_workers`.

## The rates of 0.4.0

Without a given rate, the warm-up lets each population's made-up spikes follow the rank's own neurons until they settle. So it finds
the ratios between the populations under `--rate` too, and the rates of those that the run of `--rates-from` did not record. Within a
population, rates are lognormal.

## Unequal areas

At 4 × 8, a rehearsal of many unequal areas gave about 0.6 of the real time. Its counts showed why: the rank had 0.7 to 0.8 of the real deliveries, and once five times as many. With blocks, a rank has a large part of some areas. That part heard its own real spikes, and steady
made-up ones from the rest, so it fell silent or raced: 1.3 Hz for 7, and 39 for 11. No one share of inhibition suits all areas. Also, the ranks of a machine played without waiting for each other.

Now a rank with blocks sends and hears made-up spikes for its own neurons too. That alone brought the deliveries of two models within 1% of the real ones. And the ranks meet after each interval, which alone added 16% to the time of the suite's `areas` (one run).

The table has the rehearsal's time over a real run's, with `--machines 1 --rates-from`, for 600 ms on 32 virtual cores of an EPYC. The programs took three turns, each with a new seed.

| Model | 0.8.2 | Now |
| --- | --- | --- |
| 40 areas with drawn sizes, drives and in-degrees | 0.74, 0.71, 0.67 | 0.92, 0.92, 0.98 |
| `multi_area.py` | 0.53, 0.61, 0.56 | 0.93, 0.95, 0.88 |
| The suite's `many_areas` | 0.55, 0.59, 0.60 | 0.71, 0.75, 0.74 |

The last one's six busy areas fire in bursts: the variance of their spikes in an interval is 40 times the mean. Its computing was forecast well, and its waiting was not.
So with blocks and `--rates-from`, each population now repeats its measured course of rates, less the swings that chance explains.

| `many_areas`, with new seeds | Rehearsal over real run |
| --- | --- |
| 0.8.2 | 0.62, 0.61, 0.52 |
| A course of the last 1,000 of the run's 1,200 intervals | 0.87, 0.58, 0.73. The host disturbed the last two real runs. |
| **Of all, up to 10,000** | 0.83, 0.95, 0.83, 0.84, 0.86, 0.86 |

It still leaves out the record, which takes 3%, and the wait for a rank's slowest worker is shorter. Where the host took much time, six pairs gave anything from 0.1 to 1.6, so a rehearsal needs a quiet machine.
There, an earlier try also gave 1.35, 1.31 and 1.03 for 24 unequal learning areas. Those were not timed again.

# What makes the slowest intervals slow

## The problem

On 256 one-core virtual machines the release's mean machine computed `cortex_4m` for 15 ms an interval, the interval took
63 to 74, and its p99 223 to 253. The suspects were lost packets, sleeping cores, descheduled relays and checkpoint traffic.
These machines talk through tunnels that use their own core, and their hosts' load differs from hour to hour, so compare only
within a table.

## The cause

A throwaway probe exchanged frames of the real size over bare sockets, beside 7 ms of arithmetic. Its variants took turns
every 15 to 70 intervals. It read `TCP_INFO` and each machine's steal time, in which the host runs others on its core.

| Suspect | Finding |
| --- | --- |
| Lost packets | 0 to 31 retransmissions in 135 intervals of 256 machines. On 64, UDP lost nothing and had the same tail: p99 38 ms against 36. |
| Sleeping cores | Spinning **doubled** the bare exchange, from 9.5 to 20 ms, even at idle priority. Steal rose from 0.2 to 1.7 ms on all machines, which looks like a quota that the host's own work for the machine counts against. |
| A worker that keeps the tunnel or the relay from the core | Yielding, naps after sending, `SCHED_BATCH`, `SCHED_IDLE`, short and long slices: 14.5 to 22 ms against 17.1, in no order that came back. Yielding won twice, and lost in the third and longest comparison. |
| Checkpoint traffic | The probe has none, and the same tail. |
| **Stolen cores** | The mean machine lost 0.5 ms an interval, the worst 9 to 24. Each variant's mean followed that worst figure. |

`--trace` confirmed it in the product. Following the last frame of each interval backwards, 42 of 59 ms were some machine's
work between its last frame and its next sending, which took the median machine 2.5 ms. Four machines made 32 of those 42.
They ran 10 to 30 times slower for seconds at a time, and mostly the same ones did a minute later. Shares from mean speeds
had left them 0.75 to 1.17. The network's hops made 18 ms.

## Fewer messages

A message costs the tunnel 0.1 to 0.25 ms at each end, so stages of four take 5 to 6 ms of each machine's core. The probe on
256 machines, in ms:

| Route | Mean | p50 | p90 |
| --- | ---: | ---: | ---: |
| Stages of four, computing first | 49.5 | 44.8 | 80 |
| Stages of four, polling | 39.0 | 36.9 | 60 |
| Stages of two | 53.3 | 42.5 | 96 |
| 16 hubs that compute like the others, in two stages | 35.7 | 32.7 | 53 |
| 32 hubs with 30% of the work, in two stages | 35.7 | 31.2 | 57 |
| 8 hubs with 30% | 39.7 | 35.5 | 62 |
| 16 hubs with 30%, swapping directly | 32.0 | 26.3 | 49 |
| The same with no work | 28.9 | 23.6 | 43 |

## What was built

The weight for theft has since been removed, and hubs are for one-core machines only; see [balancing](balancing.md#each-part-alone).

- **Shares that fear theft.** A machine's cost is multiplied by 1 + 25 s², where s is the stolen part of its time since it
  started, and later of each period. The calibration is too short to meet a burst. The formula is a guess that leaves 3%
  alone and sends 40% to the smallest share.
- **A smallest share of 0.02,** not 0.1. At 0.1 nearly every spike still finds a row, and such a machine still took 7 ms in the median.
- **Hubs,** the cheapest machine of each pool, which compute a fifth as long as the others.
- **An early frame from the hub,** once it has 70% of all blocks, so that its pool delivers while the slowest is awaited.

`cortex_4m` for 600 ms on one cluster of 256, one run for each figure, all with the record `979efdffc540c1cb`:

| Build | Interval, ms | p99 | Slowest computes |
| --- | ---: | ---: | ---: |
| Release 0.2.1 | 63.4 | 223 | 31 |
| Background exchange, delivery by deadline, calibrated shares | 55.7 | 163 | 47 |
| And theft | 47.3 | 144 | 31 |
| The same with a share of 0.02, and no early delivery | 56.8 | 190 | 31 |
| Theft and hubs with shares of 0.1 or more; the first figure is the cluster's first run | 54.1, 45.1 | 267, 156 | 35, 24 |
| Shares down to 0.02 | 38.6, 49.3 | 131, 207 | 23, 29 |
| **And the early frame** | 40.3 | 184 | 24 |
| Two early frames | 42.7 | 163 | 24 |
| One, with shares down to 0.004 and four times the fear | 48.3 | 333 | 28 |

Equal settings differ by a quarter from run to run, so the order within the last four rows is not established. Together
they are 1.3 to 1.6 times as fast as the release. **The p99 did not halve.** No machine dominates the critical path any more,
but each interval still meets one that has only now been robbed.

Hubs cost their machines' computing, and save nothing where messages are cheap. So they are chosen from the time of a barrier,
and only from 64 machines on, where the probe gained 29%.

## Machines of eight cores

On 32 of them one machine made 47 of the 49 ms on the critical path, and lost 24 to 54% of its time. Without it, the slowest
machine's work before its sending was 8 ms. Shares learnt of it by the next run, but then others were robbed, and equal runs
took 35 to 73 ms. So settings took turns every ten intervals within one run. Mean interval and mean computing, in ms:

| Setting | Interval | Computing |
| --- | ---: | ---: |
| As built | 89 | 19.1 |
| Exchange, then deliver | 94 | 16.8 |
| No early parts | 101 | 17.6 |
| Spinning for 30 µs, not 2 ms | 86 | 19.4 |
| No drawing ahead | 85 | 18.7 |
| Rows read whole | 85 | 16.8 |

Nothing was changed for so small a difference. A robbed machine never waits, so overlap cannot help it, and it pays for each
further visit to a row.

## Wrong guesses, and what was not built

- **TCP's 200 ms timer** fitted the p99 so well that a second path for late frames was planned. Nothing is lost, and no path
  leads around a machine whose own spikes are missing.
- **That hubs would do by themselves.** With ordinary shares a run took 66 ms, between 59 and 81 for stages on that cluster.
- Hubs stay where they are when neurons move. A hub that is robbed later holds its pool up until the run is resumed.

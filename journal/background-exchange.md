# The exchange beside the computing

## The problem

In 0.2.1 an interval was computing, then exchanging, on one thread that also relayed. On real machines the full model waited
for 40 to 70% of its time. Early delivery began only in the last stage, since a relay that delivered held up everybody beyond
it, and it was all but off with several processes on a machine.

## The design

An exchange is a state machine that goes on whenever it is called. Workers call it between batches of about 16,000 deliveries,
and one that has nothing to do blocks for all. There is one `deliver()` for each exchange, which reads spikes as they come.

- **One delivery, not one for each part.** Parts that all workers begin together need a meeting each, and a host's parallel region
  cannot be left for that. Now each worker follows a growing list of parts. The canonical order then works too.
- **Parts are made when a worker runs out of work,** not when a frame comes. Rows are best read in the order of their sources,
  so few large parts beat many small ones.
- **Workers share the unpacking and sorting** of a part, and read the lists side by side. The last worker to contribute packs,
  while the others do what is due; 140 spikes take 3 µs.
- **Frames go down a machine's tree as they come,** once they hold 2 KiB.
- **Short intervals keep the old order,** with the exchange between two regions. Within one machine the new one needs eight times
  the spikes. The microcircuit on 4×8 had a real-time factor of 0.55 with the old order and 0.63 with the new, which is near the noise.

## Polling or a thread

`bench_overlap --processes 4 --machines 4 --tcp-only --delay-us 4000`, with 7 ms of arithmetic, of which 4 can wait. The ways
take turns. Figures are the mean interval in ms, and the median of four eight-core virtual machines.

| `--cores` of a process | `--stolen`, in bursts of 5 ms | Blocking | Polling (chosen) | A thread |
| --- | --- | ---: | ---: | ---: |
| 1 | 0 | 13.0 | 8.1 | 9.8 |
| 1 | 5% | 14.4 | 8.7 | 10.5 |
| 2, so one is spare | 0 | 12.0 | 7.7 | 7.8 |
| 2 | 5% | 14.8 | 9.1 | 8.9 |

A thread needs a spare core to draw level. Part of its loss without one is the benchmark's delay, which wakes it every 50 µs.
But on real one-core machines a probe gave no clear gain either: 15.6 and 20.5 ms against polling's 17.1 and 18.6 on 64, and
43 against 39 on 256. Polling also runs unchanged in the fault simulation.

## Half intervals for models with one delay

Such a model has no later pieces. But the spikes of an interval's first half act only in the first half of the next, so each
half's exchange can hide behind the other's deliveries, and the interval still ends with all spikes received. This is the
benchmark's way `halves`, here with `--processes 6 --machines 6 --tcp-only --urgent 1`; medians of seven or eight machines:

| `--delay-us` | Blocking | Delivering spikes as they come | Halves |
| ---: | ---: | ---: | ---: |
| 100 | 8.2 | 7.7 | 7.9 |
| 2,000 | 12.2 | 9.8 | 9.5 |

Delivering spikes as they come already gains nearly all. Halves double the messages, which cost 256 one-core machines 5 to 6 ms
of computing an exchange, so they stay in the benchmark. They were not timed on real machines.

## What failed

- **Blocking once all workers wait.** With rows shared by source, a worker that had a new part but had not woken yet counted as
  waiting. The others went to sleep, and left its deliveries in their lanes until the next frame. A test that holds a peer back
  until all else is applied found it. Workers now say for which part they have sent all.
- **No early delivery,** to get one sorted part, saved 1 ms of 17 on 256 machines and made the interval no shorter.
  [The tail](the-tail.md) has those runs.

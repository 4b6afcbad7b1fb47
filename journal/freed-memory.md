# A p99 that came from the run before

## The problem

On 32 virtual machines of eight cores, 0.3.0 ran `cortex_4m` with a p99 interval of 123 to 158 ms in five runs of six, and
its first 8 s were slow. 0.2.1, in turns with it, had 48 to 52. The sixth run had `--trace`, and 46.

## The cause

Two full runs on a fresh cluster both had a p99 of 40 ms, with and without `--trace`. A model with a quarter of the
synapses, started right after them, had 346, and 39 when it was repeated. In its trace, single machines lost all their
links for 40 to 65 ms, several times in a row. Each did so **every 2.3 s**, at its own phase.

That is the period of Linux's free page reporting: a guest hands freed memory back to its host, a portion every 2 s. The
network of these machines seems to stand still while the host takes it. So a run suffers if more was freed before it than its
build takes up again. The release, for 600 ms, one run each:

| Before the run | Mean interval, ms | Median | p99 |
| --- | ---: | ---: | ---: |
| Another program fills 20 GB and ends | 53.7 | 26.6 | 371 |
| The same, and 45 s of rest | 24.8 | 23.7 | 49 |

The five slow runs themselves were not traced, and 0.2.1 was not run again. That they had this cause is an inference: they
followed runs of another version, their slowness passed, and uneven shares leave gigabytes unused on the slow machines.

## What follows

- **Nothing in the exchange was changed for it.** No route leads around a machine whose own spikes are missing.
- **Measurements on virtual machines need a rest** between runs of different sizes. 45 s were enough for 20 GB.
- **A build should free little at its end,** or every run pays. A move frees what a machine gives up, and pays once.

## Wrong guesses

- **`--trace`.** It made no difference.
- **TCP.** The machines use BBR, whose pacing could hold a frame back after a large one, and the stalls seemed to follow peaks
  of activity. But half a dozen links stalled together in both directions, pacing rates were over 1 Gbit/s, and Reno had a p99 of 43 ms
  against 39.
- **Calibration, moves, checkpoints and status files.** The run that showed the stalls had equal shares, and they began 8 s before
  its first checkpoint.

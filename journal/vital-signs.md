# Vital signs of a long run

## The problem

A learning network ran from 7 to 185 Hz within 32 s, and only the time left changed in the progress line. A run must show its rates and weights while it goes on, for at most 1% of its time,
with 160 populations and 800 learning projections, and stop by itself if asked.

The sample, the bounds and the counts were changed later: see the bugs [2598](bugs/2598-the-mean-weight-is-far-off.md), [2599](bugs/2599-weights-at-their-bounds-are-missed.md) and [2692](bugs/2692-a-fault-changes-what-stop-above-sees.md).

## The design

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where do rates come from? | Each rank counts its own neurons' spikes by population. | The record. It has only recorded neurons, lies on three disks at most, and lags behind the simulation. |
| How do the ranks add up? | One `all_reduce` every 500 ms of model time, and two more if the model learns. | In each interval's ballot, which would add a number for each population to every frame. A background channel, whose task would have to leave before each join. Each rank's status file, since no machine sees the other disks. |
| By which clock? | Model time, so `--stop-above` stops at the same step on any layout. | Wall time. |
| Which weights? | A fixed sample: one in 256 synapses, and 256 to 4,096 for a projection. Hashes of the source and the pair pick it, so no layout changes it. | All. A pass over the weights costs about as much as a delivery to each, of which there are 1.5 in a period at 3 Hz. A new sample each time, whose noise would hide a slow drift. |
| When is the sample found? | At the first reading, in the rows of about 256 sources of each projection. | In the build, which a recovery would wait for. |
| What is a projection? | A stored synapse does not know its own. Projections of one type whose ranges overlap make one group. | Pairs of populations, of which one projection can span 25,600. |
| What is at `Wmax`? | From 95% of it. | Equal to it. Most rules depress last, so saturated weights lie just below. |
| What is at 0? | Up to 1% of the group's mean. That needs the second reduction. | 1% of `Wmax`. Users give a huge `Wmax` for "none", and every weight would count. |
| Where is the course? | In `status/`, one unsynced file for each epoch, on every disk. | In the record, whose digest would change for today's models. |

After a recovery, a rate of less than half a period is not taken, since a few intervals of a small population say little. So a fault can move a stop by one period.

`--stop-above` ends with status 3, like any stop that can be resumed. A status of its own would have needed a case in every launcher and in Python. `job.sh` learns of it from the fact `ran-away`.
A loop of the user's own around `resume` should look at `runaway` in the status, or it advances by half a second each time.

## The cost

`models/learning_cortex.py --areas 80 --area-size 125` has 160 populations and 800 learning projections on only 10,000 neurons, which is the worst case for both. It ran for 3 s on one thread of a loaded EPYC, under `perf`.

| Work | Share of the samples |
| --- | ---: |
| Counting spikes | 0.08% |
| Reading the weights | 0.23% |
| Finding the sample, once | 1.9%, or 0.4 s. Areas this small have all their rows read. Of 100,000 sources, a quarter percent are. |

`status --json` then took 24 ms. The reductions were not measured on many machines. They come once in 333 intervals of 1.5 ms, with at most 13 kB.

## What is left

- A disk that has replaced a lost one lacks the earlier course, and a branch lacks its origin's.
- A sample does not show an assembly, which has a few in a thousand of a projection's synapses. `weights --means --group` does.
- Weights are as stored. A synapse has not seen its target's spikes since its source's last.

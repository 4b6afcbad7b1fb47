# The stand-in and the cost model

**The stand-in's rate.** Scaling the weights by the root of the in-degree was expected to hold the rate at every
size. In NEST it gave 4.7 to 5.7 Hz for in-degrees of 58 to 691, but 3.2 Hz for all of 1 to 43. There the busy
neurons' share of the in-degree rounds to zero, and with it their input. 110 Hz more drive stands in for it, and
gives 4.8 to 5.4 Hz.

**No remote shell.** Every machine starts the same command. With the sizes in rising order, the unused machines
would wait in the next run's handshake, knock at the busy ones' ports, and need a time-out longer than the study.
In falling order, a machine simply leaves when it is no longer needed.

**The model,** which [a rehearsal](rehearsal.md) has since replaced. Computing and the rest of an interval are fitted apart, by non-negative least squares on relative
errors; absolute ones would let the slowest run decide everything. With a dozen runs and eight costs, the error
on the fitted runs says little, so each run is predicted from the others. A prediction replaces the costs per
round, message and byte, and keeps the rest. How well 48 cores share one memory cannot be learnt from one-core
machines, so it is an option, and the output names it as an assumption.

## What real machines showed

We expected an interval of the full model to take one machine's computing plus a bare exchange: about 8 + 8 ms, from
benchmarks of each. On 234 one-core machines it took 58 ms. The exchange was as expected, at 8 to 9 ms in the median. The
computing was not: the model fires at 6 Hz and not 5, a process held 9% more than at 256, and a delivery took 7.7 ns on the
mean machine and 12 to 16 on the slowest. That leaves about 22 ms. The likely cause is that another machine is slowest in
each interval. [Times by machine and interval](waiting.md) later bore that out, and led to 35 ms on 256 machines.

With `off` at 256 machines in the study, the fit's mean error rose from 14% to 27%: that run takes three times what the
others predict. A cost for each message in the computing, for the tunnel's use of the core, gave 22%. We kept the
model as it was, because its prediction lies at 1.0, where any change of ours could be chosen for the answer it gives.

## A second cluster of 256

`cortex_4m` ran at a factor of 32.5 there, against 23.2 on the first. We suspected the changes in between, and let both versions take turns on it:
0.2.0 gave 32.9, 33.4 and 34.8, and 0.2.1 gave 34.0, 33.2 and 34.1. So the machines differed. The bare exchange was slower by the same factor of 1.4.

## 1,000 machines

Mean ms an interval of the stand-in at 4,000×2, in the order of the runs:

| Machines | Cluster of 1,000, first series | Second series | Other clusters |
| ---: | --- | --- | --- |
| 256 | 60.3, 69.6, 52.5 | 36.2, 34.8, 47.6 | 18.8, 20.1 |
| 717 | | | 14.1 (13.7–15.0) |
| 1,000 | 41.6, 41.6, 33.5 | 24.5, 25.5, 25.9 | |

The same program on as many machines took from 19 to 70 ms, so only runs that take turns on one cluster can be compared. Each run on
1,000 took 0.54 to 0.73 times as long as the next on 256: one stage more costs less than four times the processes on a core.
Our first series was flawed. The 744 idle machines began the next run too early, and called at the others' ports during the last seconds of
each run on 256. The second series kept them quiet, and gave the same ratio.

The run with faults took 18 ms an interval before its recovery and 35 after it. That looked like something a recovery leaves behind, but
the first series had been as slow without one. We did not prove that it was drift.

A bare exchange with 117 spikes from each machine took 11.3 ms on 717 machines, and 25.5 ms on these 1,000.

The cut took 12 s to reach every machine. Meanwhile `waiting_for` named up to 21 machines, which fits both ends of each link cut so far, and
then the two. One of the two named all others, its companion too: the [gap in large runs](epochs-and-waiting.md), seen on real machines.

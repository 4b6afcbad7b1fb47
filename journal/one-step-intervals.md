# One step an interval

## The problem

`microcircuit` meets 10,000 times in a second of model time, so whatever passes between the last worker's update and the next
step's first row counts in full. To see it, a throw-away patch read the time-stamp counter at ten points of every interval on every worker.
The machine had 32 virtual cores of Zen 3, with noisy neighbours. Figures are microseconds, without the slowest 3% of the steps.

## What a step holds

On one process there is one meeting and no other barrier. Between two steps, cache lines cross between cores in this order. A crossing took
about 0.3 to 0.5, and a core has only about twenty under way at a time.

| Stretch | Crossings before | Now | Before | Now |
| --- | --- | --- | ---: | ---: |
| Worker 0 learns that all are done | A shared counter, then a gate: 3 | A line for each worker: 2 | 0.6 | 0.7 |
| It gathers their spikes | 64 lines | Those of workers that ended early are fetched while it waits | 1.2 | 0.9 |
| It picks the recorded ones | None, but a search for each spike | No search if all are recorded | 0.8 | 0.4 |
| The exchange and the run loop | 32 lines read, about 9 written one after another, and a sort with branches | All asked for at once, and a sort without branches | 3.1 | 2.4 |
| The workers wake and find their first rows | The gate, then a chain of about 6 | The gate, then 2 | 2.5 | 2.5 |
| All | | | 8.2 | 6.9 |

The monitor and the run loop take 0.3 of that, so they were left alone. On 4 × 8, the exchange through shared memory takes about 6 where one
process takes 2.

A worker that waits now draws the next steps' Poisson counts (`Workers::run_and_idle`). That took 2 to 3.5 off the slowest worker's update of 16 to 18.

## What is left

Of a step of 50 to 60, delivery takes 26 to 32 on the mean worker and 35 to 45 on the slowest, and the update 8.5. So the wait for the slowest
worker is now twice all fixed costs. Rows with a later deadline could fill it through the same hook; that was not built.

Whole runs of `microcircuit` without the patch, in turns with release 0.2.1, as real-time factors (medians of 12, with their range):

| Layout | 0.2.1 | Now | Never delivering during the exchange | Always |
| --- | ---: | ---: | ---: | ---: |
| 1 × 32 | 0.64 (0.57–0.79) | 0.54 (0.45–0.65) | | |
| 4 × 8 | 0.64 (0.58–0.75) | 0.58 (0.49–0.78) | 0.55 (0.48–1.44) | 0.63 (0.53–1.15) |

The aim was 1.55 times the release's speed, and this is 1.17. The model lies at the threshold of `overlap_pays()`; the difference is within the noise, so that stayed.

## What failed

- **Spinning longer before the first `sched_yield`,** which takes 0.6: no difference with 4,096 tries in place of 128.
- **Prefetching all workers' spikes after the last had ended** took 1.5, more than the plain loop: the number of lines is the limit, not their order.
- **A line for each worker's end** gained 0.3 by itself, which the calls for the workers that are done give back. It is what makes those calls possible.
- **Prefetching on the workers' side** gained 0.2 in a model with hardly any work, and nothing in `microcircuit`, whose look-ups miss the caches anyway.
- Not built: workers that read each other's spikes directly, with no serial part. It would save about 3 more, but only on one process, and as a second path
  beside the exchange.

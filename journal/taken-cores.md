# Leaving a core that another program keeps busy

`CoreJudge` is gone: [one judge](one-judge.md) now decides for all ranks.

## The problem

A busy loop on one of 16 cores takes 3% of the machine. It cost `microcircuit` 58 to 98%, and `cortex_62k` 34 to 51%. All workers meet in every interval, and on the direct way each owns its neurons and rows.
Once [the binding](binding.md) has let go, two workers share a core, or one shares it with the loop. Either way one worker has half its speed, and so have all.

## The options

| Option | Verdict |
| --- | --- |
| The other workers take over parts of the slow one's work | Not built. Its rows add into one ring, so two cores would write the same lines. And an interval of `microcircuit` takes 40 to 90 µs, where a worker that has lost its core is away for milliseconds with whatever it had claimed. |
| More parts than workers, which are dealt out anew | Not built. Four parts for each worker quarter the rows' length in every run, and 15 workers would still need five turns in place of four. |
| **Build for one worker fewer** | As a probe, `--threads 15` beside the loop took 0.48 where 16 took 0.89, and 0.55 without the loop. For `cortex_62k`: 1.39, 1.55 and 1.29. These were single runs on a loaded machine. It serves every way of delivering, and adds nothing to an interval. |

## The design

- **Before the build,** a rank that binds its workers spins on each of its cores for 20 ms, and reads how long those threads had to queue. If any did, it looks for 150 ms more. It leaves one core for each busy thread, up to a quarter of its cores.
- **While it runs,** `CoreJudge` adds up how much longer than usual the workers have waited for each other, as far as their queueing explains it, less what one worker fewer would cost. Once that equals a move, the run saves, and the rank builds anew.
  It comes back by the same rule once the core is idle, and each return doubles its patience.
- **Neurons are dealt to a multiple of the workers.** Sixteen threads on 15 workers would give one of them twice the work. So with compression the processes of an exchange may now differ in their threads, which no frame names.

## What it gains

Real-time factors on 16 of 32 virtual cores of an EPYC, for 900 ms. The two programs took turns, with a new seed for each of three turns, and their records were equal. The machine's speed drifted by up to half between turns, so compare only figures of the same turn.

| Model | Program | No loop | A loop on one core | A loop that may use any of the 16 |
| --- | --- | --- | --- | --- |
| `microcircuit` | 0.8.2 | 0.67, 0.92, 0.74 | 1.31, 1.50, 1.17 | 1.28, 0.92, 1.11 |
| | Now | 0.68, 0.67, 0.44 | 0.68, 0.71, 0.39 | 0.70, 0.70, 0.52 |
| `cortex_62k` | 0.8.2 | 1.39, 1.15, 0.93 | 1.95, 1.54, 1.40 | 2.11, 1.62, 1.38 |
| | Now | 1.25, 1.29, 0.85 | 0.95, 1.05, 0.73 | 0.98, 0.83, 0.77 |
| The suite's `areas`, in blocks | 0.8.2 | 1.94, 1.31, 1.22 | 1.77, 1.41, 1.30 | 1.68, 1.75, 1.28 |
| | Now | 1.25, 1.18, 1.16 | 1.53, 1.23, 1.21 | 1.68, 1.26, 1.26 |

The aim was a cost of 15% at most. Of the 18 runs with a loop, three missed it: 17% once for `microcircuit`, and 22 and 34% for `areas` in the first turn, when the host took most time from the machine.

A loop that began 2 s after the start cost `microcircuit` 6% over 40 s of model time, but 73% over 10 s, where the waiting and the move take most of the run (one run each). On 2 × 8, a run of 8 s ended before either rank had moved, and lost 55%.
A throwaway build forced a move of one of two learning ranks, and one in a script's run. Both kept their results.

In one run each, 1 × 16 left a core 6 s after a loop began, and came back 47 s after it had ended. **On 2 × 8 it took 25 s to leave,** and the workers were unbound at the end. Presumably the crowding wanders between the ranks, so that each sees only a part of it. What that layout loses afterwards was not measured.

## Wrong guesses

- **The second look was to watch only the suspects.** The system then moved an unbound loop to a core that had just fallen idle, and the look found nothing. That cost `cortex_62k` 25%. Now it spins on all cores, and counts the queueing wherever it shows.
- **Fewer workers were to be slower.** On this machine `cortex_62k` was 14 to 24% faster with 15 workers than with 16. Presumably that is because its rings then pass `DeliveryLimits::ring_bytes`, so that the queues serve it. Two other machines did not show this, and the limit stays.

## What is left

- **Time that a virtual machine's host takes** is no queueing, so nothing leaves such a core. On [real machines](where-the-time-goes.md) only each machine's whole stolen time was measured. If it falls on single cores, `/proc/stat` could name those to the same judge.
- A move rebuilds all of the rank's synapses, and a learning run may replay its spikes too, which the judge estimates only from the size of the weights. So a loop that stays for less than about three moves' time is simply endured.
- With `--checkpoint-every never` only the look before the build applies, and with `--compression off` or `--workers` neither does.

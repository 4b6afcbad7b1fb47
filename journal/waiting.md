# Waiting for the slowest machine

## The problem

On 234 one-core machines an interval of `cortex_4m` took 58 ms, of which the mean machine computed for 16. To see why, a
throwaway build logged each machine's clock at every stage of every interval. The model had the full one's load for each
machine (15,625 neurons of 11,000 synapses), on 49 machines, for 400 intervals.

- Machines of one type differ: their mean computing ran from 6.8 to 15.4 ms.
- The slowest changes. 31 of the 49 were slowest in some interval, and an interval's slowest took 19.3 ms on average. Of that,
  4.3 ms was time in which the process had no core.
- The exchange itself costs a machine 0.4 ms of computing. The rest of its 4.6 ms is latency.

So there were three things to win: the computing itself, the lasting differences, and the passing ones.

## What was built

One run each, in this order, on the same 49 machines. All gave the same record.

| Step | Mean interval, ms | p99, ms |
| --- | ---: | ---: |
| Before | 26.1 | 79 |
| Deliver the frames that have come, while waiting for the rest | 21.1 | 40 |
| And give up the core after each send, for the tunnel's sake (dropped) | 21.4 | 39 |
| Read rows in the order of their sources | 19.7 | 35 |
| And `--shares` from that run's report | 18.0 | 33 |
| The same, with shares corrected once more | 18.4 | 36 |

**Early delivery** halves what a machine has left to do when its last frame comes: 5.0 of 9.8 ms. It happens only in the
last stage, because a relay that delivers holds up everybody beyond it. Stages of four leave three quarters of the spikes for
that stage, so little is lost.

**The order of rows.** Spikes were sorted by step, for the sake of the pending input's cache lines. But a row of 43 synapses
costs mostly the walk to its page, and in a virtual machine that walk has two levels. Modes that took turns interval by interval
in one process gave these medians, in ms, on four machines:

| Mode | Machine 1 | 2 | 3 | 4 |
| --- | ---: | ---: | ---: | ---: |
| By step | 8.3 | 10.4 | 7.2 | 10.7 |
| By step, appending to the queues in groups of eight | 8.2 | 10.2 | 7.3 | 11.3 |
| The same, with both ends of 256 rows prefetched in a tight loop | 7.8 | 9.7 | 6.9 | 10.3 |
| By source, in 1,024 buckets | 7.1 | 9.2 | 6.4 | 10.1 |
| By source, in 16,384 buckets (chosen) | 6.8 | 8.5 | 6.0 | 10.1 |
| The same, with groups and prefetched ends | 6.9 | 8.8 | 6.2 | 9.7 |

**The queues** of pending input were then 70% of the computing. Each line was read from memory only to be overwritten. Now
a queue fills one chunk again and again, which stays in the cache, and a full chunk is copied out with streaming stores. On six
machines, in turns as above, an interval's computing went from 6.2–9.5 ms to 5.7–8.1. Copying with plain stores gained nothing.
Whole runs on 32 cores showed no difference above their noise.

**Shares** are an option and not the default, because the default placement is part of the users' interface, and a fast machine's
memory grows with its share: here from 1.29 to 1.86 GB. They gain less than the speeds suggest, since a machine's speed drifts
within a minute.

On 256 machines, with all but the shares, `cortex_4m`'s real-time factor was 23.2, against 38.6 on 234 before.

## Wrong guesses, and what was not built

- **Memory bandwidth** was the first suspect: the queues move 37 MB an interval, and the machines share hosts. But 24 copies of one
  process on one host slowed each other by only a third. What counted was each core's own wait for those lines.
- **Appending in groups** was a third faster in a probe of that loop alone, and gained nothing in a real interval.
- **The tunnel** that carries a machine's packets shares its core, so frames might have lain there while the process computed.
  Yielding changed nothing.
- **Half intervals**, each sent as soon as it is computed, would give every machine half an interval of slack. They double the
  messages, and a process would start an interval without all spikes of the last, which the promises forbid.
- **Moving neurons while running** needs their synapses drawn again: seconds of work, for speeds that drift within a minute.

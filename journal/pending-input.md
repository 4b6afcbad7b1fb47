# Where pending input lives

> Replaced in 0.4.0: see [rows-for-the-process.md](rows-for-the-process.md).

This is the choice of 0.2.1. `delivery-by-deadline.md` has the later one, which keeps the queues and replaces the ring.

## The problem

A delivery adds a weight to the sum for one neuron, sign and step of arrival. With delays of 1.5 to 4.5 ms that is 90 doubles
a neuron: 1.4 MB for a worker of `cortex_62k`, 11 MB for one of `cortex_500k_fanout` or for a whole process of `cortex_4m`.
Deliveries hit those cells at random. In the first profile, 84% of the delivery loop's samples lay on that one addition.

## Options

| Form | A delivery is | Memory traffic |
| --- | --- | --- |
| Summed | added to its cell in a ring at once, prefetched 32 deliveries ahead | Once the ring outgrows the cache, a line read and written for each delivery |
| Queued | appended, as 8 bytes, to the queue of its block (about 1,000 neurons × one interval), and added in 250 KB of scratch space just before that block's neurons are updated | 8 bytes written and read, in order |

Both are in `PendingInput`. `bench_pending_input` times one worker alone (Zen 5, 1 MB of L2, a busy machine), in ns per delivery
including the reading of the sums:

| Worker of | Ring | Summed | Queued |
| --- | ---: | ---: | ---: |
| `cortex_62k`, 32 workers | 1.5 MB | 2.1–2.3 | 3.7–4.3 |
| `microcircuit`, 32 workers | 2.4 MB | 3.5 | 4.7 |
| `cortex_500k_fanout`, 32 workers | 11.9 MB | 8.0 | 4.9 |
| `cortex_4m`, 256 processes | 11.9 MB | 6.7 | 6.4 |

Whole runs at 1×32 (Zen 3, 512 KB of L2, one run each), as real-time factors:

| Model | Summed | Queued |
| --- | ---: | ---: |
| `cortex_62k` | 1.15 | 2.24 |
| `cortex_62k_stdp` | 4.1 | 4.4 |
| `microcircuit` | 0.81 | 0.55 |
| `cortex_500k_fanout` (24 workers, Zen 5, scalar addressing) | 11.6 | 4.3 |

## The choice

Summed up to a ring of 2 MB a worker, queued above. Queues may take three times the ring's memory; a burst that needs more
is folded into the ring, so memory stays bounded. Sums are exact, so the form cannot change a bit.

## What failed, and wrong guesses

- **One worker alone misleads.** It says summed for `microcircuit`; with 32 workers fighting for the last-level cache, queued
  wins by a third. The threshold comes from the whole runs.
- **The first loop was scalar**, with a table from address to cell, on the guess that memory was the only cost. It took 16 to
  30 instructions a delivery and spilled registers. Unpacking and addressing 16 synapses at a time with vector instructions
  leaves a loop of one prefetch and one addition. It also removed the table, and a second path that static synapses had had.
  `bench_pending_input` keeps the scalar loop. On a loaded machine it delivered in 3.0 ns against 2.3 for `cortex_62k` (summed), and in
  7.2 against 2.3 for `cortex_500k_fanout` (queued, where it also divides to find the block).
- **Disabled speculative store bypass** was the first suspect for the slow additions. A probe that loaded eight addresses
  before storing any gained nothing (1.1 against 1.5 ns in L1), so it was not that.
- **Tuning the prefetches did nothing.** On `cortex_62k`, delivery took 0.77 to 0.86 s per model second with synapses fetched
  200, 512 or 1,500 ahead, with or without the non-temporal hint, and with cells fetched 0, 32 or 60 ahead.
- **A run that stops inside a window** leaves input of the ring's next turn in the rows that it has used. The first queued form
  forgot that block and lost spikes after a resume. A test that stops at ragged steps found it.
- **Not built:** rows sorted by delay and read piecewise in the interval of arrival, which needs no pending input at all. It
  cuts a row of 43 synapses into pieces of 14, and cannot serve synapses with state.

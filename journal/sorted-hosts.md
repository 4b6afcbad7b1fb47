# Synapses that a host keeps sorted by thread

## The problem

A kernel of NEST's kind has an array for each thread and type, sorted by source. `OwnOrderDispatcher` served it with a handle
for each synapse: 859 MB for the users' process, of 4M sources and 172M synapses on 48 threads. The aim was 128 MB, and a
delivery no slower than through `Dispatcher::deliver`.

## Options

| Table | MB for that process | Why not, or why |
| --- | ---: | --- |
| The tables of `Sharing::by_target` | 985, from 123 on six threads | Too large, and its slots do not ascend with the source across forms. |
| A count of 4 bits for each source, and sampled sums | 121, computed | Not built. Long rows and sparse types would each need another form. |
| An Elias-Fano code of the sources | 79 | **Chosen.** One form serves any fan-out. |

It is one more kind of table under the same inbox, so the background exchange needed no change. A spike costs a look-up for
each type whose range includes its source. One code over all types would avoid that, but would then need a second structure to
find the place in each type's array.

## The look-up

CPU ns for each delivery in the look-up alone, from `perf` on `bench_exchange process --threads 6 --workers 6 --processes 16
--host sorted`. The machine had a load of 35 to 50, which makes all of it slow.

| Step | ns |
| --- | ---: |
| First version, with the nth zero found by sums of bytes | 50 |
| Prefetch both cache lines that a word may lie on | 37 |
| Spikes sorted by source | 35.5, within the scatter; kept, since it takes 0.6 and one sorted list is faster still |
| Looking up and appending in separate passes | 32; dropped with the next step |
| `pdep` where it is fast, and both ends of a row from one word | 15 to 18 |

- Wrong guess: that each row's store held up the next look-up. The time was mostly the count of instructions.
- The same word across two lines cost the delays' look-up 18 ns against 13.
- What is left is memory: an interval's 30,000 spikes touch most of a worker's 1.6 MB.

The whole delivery, in core-ns of the fastest of 300 intervals on 8 threads and workers, three runs in turns:

| `--host` | ns |
| --- | --- |
| `dispatcher` | 42.8, 29.6, 29.6 |
| `sorted` | 48.8, 30.1, 30.2 |
| `deadline` | 47.4, 39.3, 40.5 |

So it ties, and does not win. With `--processes 1` it lost, 24 to 19.

## Deadlines

Rows have one or two synapses here, so reading a synapse's delay is the very cache miss that should wait. Two bits for each
synapse, 43 MB, say by how many thirds of the shortest delay its own is longer. A row is cut after its last synapse that may be
due, which is right in any order and best if the host sorts by delay. The waiting rows take another 46 MB. It adds a third to
the work and hides it only behind a real wait, so the host must ask for it by giving its delays.

## In NEST

[The guide](../docs/builders/embedding.md#what-a-kernel-of-nests-kind-has-to-change) lists the changes. NEST's synapse and neuron models
computed as before. Twelve small networks with static, depressing and
STDP synapses gave stock NEST's spikes on 1 × 1, 1 × 4, 2 × 3 and 3 × 2 processes × threads, half of those runs by
deadline. So did the first two networks below, for 100 ms.

| Network, on 2 × 4 | Tables, s | Exchange and delivery, s | Factor | Delivery, CPU s | Peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| `cortex_500k_fanout` with 62,500 neurons | 0.50 → 0.34 | 3.38 → 1.66 | 2.0, 2.2, 2.7 | 1.98 → 1.00 | 3.93 → 3.89 |
| `hpc_56k` with 11,250 neurons | 0.42 → 0.38 | 5.68 → 3.77 | 1.1, 1.3, 1.5 | 4.15 → 3.38 | 6.65 → 6.65 |
| Eight threads' share of `cortex_500k_fanout`, fed by 500,000 parrots | 0.68 → 0.02 | 0.72 → 0.60 | 0.8, 1.2, 1.3 | 0.25 → 0.22 | 1.63 → 1.29 |

Each cell is NEST's own exchange → the library's in version 0.3.0, from NEST's timers in one build that has both. They are medians of three
seeds of 300 ms, run in turns, with indegrees unchanged and no deadlines; the factors are each seed's. **The machine had 32
cores and a load of 35 to 55**, so wall times include waiting for threads that were not running, and the last row's are
little else. With STDP, NEST's own learning rule takes most of a delivery. Nothing here crossed a network.

- With only the connection and its target prefetched, delivery took as long as NEST's own: 1.12 against 1.10 CPU s. A delivery
  there is a chain of three misses, and the last is in the neuron's input buffer. Prefetching that too halved it.
- So the host needs to see rows ahead. The first interface called it once for each row, and now gives it batches.
- `finish` and `connect` used to start a parallel region of their own. NEST builds its tables inside one, so with sorted
  storage they need no other worker.
- STDP gains little: its time is in NEST's history, `exp` and `pow`.

## On an idle machine

The times above were taken under load, and hid a gap: 46 core-ns through `SortedDispatcher`, and 34 to 37 through
`Dispatcher::deliver`, on 24 bound workers with `--threads 24`. On Zen 3 it was 75 and 47, of which the look-up took 41.

**The roofline.** A worker has 30,000 spikes for 27,000 deliveries in 18,000 rows. It must fetch a line for each row, and the
23,000 lines of its table that those spikes touch: 1.6 lines a delivery. The hand-over takes 25 to 35 ns for each line that it
fetches on that machine, which here would make 40 to 56 ns.

By our count it fetched up to 2.9. The spikes came in 24 lists, each sorted by itself, so each list swept the whole table, which is three times the
second-level cache. We had believed that the lists were read side by side, but a list that short was a single slice.

| Delivery, without frames; three runs in turns | `SortedDispatcher` | `Dispatcher::deliver` |
| --- | --- | --- |
| Lists one after the other | 81, 74, 72 | 52, 48, 46 |
| Each worker copies the same stretch of all lists (commit `cccccbe`; other turns) | 55, 56, 55 | 48, 47, 46 |
| **The workers sort all spikes together, in bands** | **50, 48, 44** | 49, 48, 45 |

Prefetching the synapses in bursts, or listing single synapses to spare a branch for each row, made the reading slower: 24 and 20 ns
against 18.

## A host's sums

On rows of 340, `InputSums` had taken 1.04 to 1.85 times the simulator's time. On one core of the idle Zen 3 it takes 3.1 to 3.4 ns
against 2.7 to 2.8, which is 1.16 times; 0.3.0 gives the same ratio there. The host's synapses have 8 bytes for the simulator's 6,
which alone would allow 1.33 times in the reading, and the reading takes 1.1 times. In a profile, the largest part is the host's wait
for those bytes, and the passes that only `InputSums` has take under a tenth. Prefetching whole rows instead of their first 2 KiB
changed nothing, so the code stays as it is.

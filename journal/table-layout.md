# The layout of the receiver's table

## The problem

At 4M neurons on 256 × 48 threads, a process has 43 synapses for each source, and a thread 0.9. A table with a cell for
each source and thread is as large as half the synapses, and every delivery is a cache miss of its own. Smaller runs have
hundreds of synapses for each source and thread, where none of that matters.

All times are core-ns for each delivery, on a 32-core AMD EPYC virtual machine that other jobs were using too. Memory is
slow there: 130 ns for a dependent read in 4 MB, 290 ns in 1 GB. Two runs of the same tables often differed by 2×.

## Three layouts

`bench_exchange layouts --workers 8`, one thread for each worker, with the machine 80% idle. Table MB in brackets.

| Synapses per source and thread | A table for each worker | Rows by source, with a mask of workers | Rows by source, handed over |
| ---: | ---: | ---: | ---: |
| 0.1 | 198 (21) | 123 (32) | **46** (8.6) |
| 0.3 | 116 (58) | 57 (32) | **26** (8.4) |
| 1 | 48 (65) | 30 (32) | **12.0** (8.4) |
| 3 | 21 (59) | 18 (29) | **7.2** (7.3) |
| 10 | 8.8 (18) | 15 (8.6) | **5.6** (2.2) |
| 30 | **4.5** (5.9) | 9.9 (2.9) | 4.6 (0.7) |
| 100 | **2.9** (1.8) | 4.6 (0.9) | 4.8 (0.2) |
| 300 | 2.9 (0.6) | **2.8** (0.3) | 4.7 (0.1) |

The first and the third are `Sharing::by_target` and `by_source`. The masks never clearly win, and stay in
`bench/exchange/masked_rows.cpp`. Tables are for each worker and not for each thread, so 48 threads on one worker get one
table of 16 MB and no hand-over.

## Many types

An array for each type costs types × sources, and a look-up in each costs types × spikes. So only blocks of 256 sources
that are half full get an array, and all other rows share one index by source. Its entries are 5 bytes, a row's number
and the source's lowest byte. An entry that held the row itself would save a cache miss, but at 16 bytes and more it
would cost what `Compression::off` does. Finding a row's type by bisection made the look-up 15% of the whole
benchmark at 300 types; with a small table of hints, and prefetching moved to where rows are read, it is 5% plus 3%.

## Where a process of `cortex_4m` spent its time at first

[hand-over.md](hand-over.md) goes on from here, and from the two sections on rounds and on the simple layer.
24 workers, from profiler samples, which do not count waiting:

| Step | Core-ns |
| --- | ---: |
| Look-up | 0.9 |
| Reading the rows (the floor) | 2.6 |
| Writing to the lanes | 2.7 |
| Reading the lanes and adding to the input | 3.0 |

Each item crosses between cores twice, as a line to be owned and as a line to be read, and that is what keeps the sum from
5 ns. What we tried:

| Change | Result |
| --- | --- |
| No write prefetch in `send` | Reading and sending 9.1 instead of 5.5 |
| That prefetch 384 bytes ahead instead of 128 | No change |
| The consumer prefetches its lane | 2.9 instead of 3.3; kept |
| The consumer prefetches it for writing | No further change |
| The visitor prefetches its input cell | 3.2 instead of 3.4 to 4.1; kept, as an optional hook |
| One row prefetch for every 8 deliveries, instead of whole rows at once | 9.2 instead of 5.2. We had expected a gain from overlapping them with the work. |
| 24, 64 or 160 lines of rows in flight | No clear change |

We overlooked the serial part at first. Unpacking an interval's 30,000 spikes took 210 µs on one core, which is 8 core-ns
for each delivery when 48 wait for it. The workers now claim senders' blocks and unpack them themselves: on 24 workers the
frames went from 8.0 to 2.5 core-ns.

## Rounds, not queues, at first

Lock-free queues for each pair of workers would need no barrier, but every `send` would have to publish its item, and a
full queue needs a way out of deadlock. In rounds, `send` is a store, an add and a compare, and an exception only has to
keep its worker coming to the barrier. We did not build the queues. The price is that one descheduled worker holds up all:
on a saturated machine, 24 workers took 35 to 200 core-ns. A full burst, 172M deliveries on 8 workers, took 10 MB of
buffers.

## Building

Counting and placing take 8 core-ns for each connection on one worker, and 21 when 8 share a tally: a locked addition
costs 6.5 ns here, even in the first-level cache. Private tallies avoid that, but would take 768 MB at the size of `cortex_4m`,
against a peak of 54 MB. So they are used only where they are small. Types with few sources stayed in sorted lists, at 50
to 200 ns for each connection.

### Building many types

100 types from all of 2M sources, with 80M synapses on 4 workers, have 66M rows where two types have 2M. Each worker's lists took
12 bytes a row and were sorted whole at every doubling. Merging them sorted them again, into 100 arrays over all sources, while the
heap kept the freed lists. `predict` counted neither. Scanning an array that is a third full cost a wrong branch for each row, and
each worker decoded all rows before its share of the index.

| Three runs in turns, on a loaded machine | Core-ns a synapse | `assign_slots`, s | Peak, MB | Predicted |
| --- | ---: | ---: | ---: | ---: |
| Before | 134, 182, 225 | 2.0 to 2.9 | 1,870 to 2,010 | 1,463 |
| After | 85, 89, 111 | 1.0 to 1.3 | 973 | 945 |

The benchmark used to show 200 MB more, which was the rounding of its own 100 arrays of synapses to huge pages. The changes were
not timed one by one:

- A list is packed rows, and up to twice as many unsorted sources. One radix pass sorts those into windows of 4,096 sources, in which
  all lists are added without comparisons. It turns into an array at one connection for each source, which `predict` can tell.
- Cursors are apart from counts: 4 bytes a row, behind a bit for each source. `place` pays for that look-up, with 0.3 s for 0.2.
- Packed rows are read and written without a branch on their length, and one pass finds where all workers' shares begin.

A fifth of the time that is left adds up lists, and the rest is spread over eight passes through the rows.

Over 48 shapes (2 to 1,000 types, 0.1 to 60 synapses for each source and thread, 4 to 48 threads, each sharing and `off`) the
prediction is 0.95 to 1.5 times the peak wherever that passes 20 MB, and 0.97 to 1.28 with 100 types or more. Smaller builds exceed
it by up to 2 MB. It counts freed lists as kept. `malloc_trim` might spare that, but the heap is the host's, so we did not try it.

## The simple layer

8 workers, 172M synapses.

| Way | Shared by source, 5.4 synapses per source and worker | By target, 43 |
| --- | ---: | ---: |
| Visitor | 11.9 | 6.7 |
| `Dispatcher` | 31 | 7.4 |
| Canonical order | 59 | 10.1 |
| `OwnOrderDispatcher` | 37 | 14.5 |

Shared by source, the dispatcher has each owner fetch a whole cache line for one synapse. The canonical order sorts rows,
not deliveries, which would be gigabytes in a burst; each worker then scans every row for its own slots. With its own order
a host took 43 ns on one worker before the adapter prefetched for it, and 18 after.

The example host's spikes were the same on every layout even without the canonical order, so comparing records proved
nothing. Its test now compares the neurons' bits, which do differ without it.

## The tables of 0.4.0, in detail

[The manual](../docs/builders/architecture.md#the-receivers-tables) has the outline. The folders of `src/exchange/tables` follow a spike.
`setup` builds the tables. A spike comes into the `inbox`, `lookup` finds its rows, and `delivery` batches them.

A dense row is found by a search among a few ranges of sources, and then an index by source. For any other, a directory leads to
the source's records, one for each type, side by side.
In `lookup/row_table.hpp`, sparse and plain rows are *packed*, and the rows of `off` are *listed*.
A record has as few bytes as the table's largest numbers need. The directory has a bit for each source, or small buckets
of keys if that would be large or a source has several rows. A look-up takes time for the rows that it finds, however many types there are.

With `Compression::off`, every worker scans all entries.

### Sharing

By target, the workers unpack and sort the spikes together. By source, each unpacks the spikes that it claims, and claims get shorter
towards the end, down to about 4,096 deliveries. Where sources have dense rows of many types, a claim is all spikes for a band of types.

With `by_source`, `read_rows` leaves the rest to the host, and `deliver` hands each delivery to its target's worker. For that, each
worker has a lane to each other. In a round, all fill their lanes, post how far they got, and apply what the others have posted. The
lanes then swap their direction, so a worker writes where it has just read. A worker's lanes take at most about 400 KiB: a burst takes
more rounds, but no more memory.

### Building

1. `count` tallies each type's sources: in a packed list while they are few, in an array once they are many. Workers
   count on their own, so that the sharing can be chosen from exact numbers. If that would take much memory and
   `expected_connections` points to `by_source`, they count into one tally with atomic additions.
2. `assign_slots` turns the tallies into rows by a running sum. Rows depend on the connections alone, not on timing.
3. `place` advances a cursor for each row. `finish` checks that every cursor reached its end.
4. `connect` compares the processes' options, and subscribes to the sources that have rows. With `off` it announces
   every row to its sender instead, in about 3 bytes. Both ends compare a digest.

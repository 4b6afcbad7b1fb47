# The build

## The problem

With [one table for each process](rows-for-the-process.md), building took 1.1 to 1.7 times as long as in 0.3.0. A build is also most of the time
that a fault costs.

Connections are drawn by target and stored by source. Each was written straight to its row, anywhere in a table of up to 8 GB. That took a
cursor from one random place, a cache line from another, and a look-up of both pages. Then every row was read again and sorted.

Costs below are core-ns a synapse for a rank of `cortex_4m` on 32 × 8, which has 1,375M of them:

```sh
spikemux rehearse models/cortex_4m.toml --processes 32 --threads 48 --workers 8 --rate 6 --duration 3 --json
```

They are from single profiles on a virtual machine of 32 Zen 5 cores that had other work, and repeat within about 15%. The baseline is
`df52cea`, which is 0.3.0's engine with `rehearse`.

## The roofline

| What no design avoids | Core-ns |
| --- | ---: |
| Drawing sources, weights and delays once, and encoding them | About 3.5 |
| The kernel's clearing of 6 bytes | 2 to 5; 20 to 25 where the virtual machine has not had the page before |
| Two scatters within the cache, since 8M rows are too many for one | About 3, estimated |

So about 7 ns of the program's own time is the limit. It took about 60, and now takes 22.

## The design

`SourceBins` appends each synapse to the *bin* of its type and range of sources: the slots that those rows will have in the end. There are at most
about 2,000 bins, so their ends stay in the cache. `BinSorter` then copies out one bin at a time and writes it back by source.

A waiting synapse must name its source, and a record has no bits to spare. A second array would add a third to the peak memory. So a
worker draws a few consecutive targets at a time, and notes where that group ends in each bin. The upper bits of the target are then known from
the place, and hold the source meanwhile. The notes take about as much as the exchange's counts, which `Exchange::skip_placing()` has freed by then.

The simulator still writes straight to the rows with `--compression off`, with weights that stay doubles, if a worker has too few targets to lend the bits,
and if notes and copies would take more than 32 MB and a twelfth of the synapses. That way has lost the batches by range of sources that it had.

## Each change by itself

| Change | Before | After |
| --- | ---: | ---: |
| Bins: taking a record to its row, with the counts by bin | 33 | 10 |
| Late synapses are set apart with vectors, and no longer wait in batches by range | 9.8 | 1.2 |
| Sorting by delay while a bin is copied out, in place of sorting each row; with the writing back | 9.4 | 6.5 |
| Asking ahead for the bin's and the copy's lines, in the copying | 3.6 | 2.9 |
| The wiring's digest with vectors | 1.7 | 0.7 |
| Pages are mapped in claimed parts of 32 MB, not in one part for each worker | | Not shown alone |

`Builder` had cursors for each worker in a shared row, beside the shared ones. The simulator no longer needs them, so they are gone, and
`place()` is as in 0.3.0.

## Results

Seconds of `build_s`, in turns, on a machine with more runnable threads than cores.

| A rank of `cortex_4m` | Baseline | Before | Now |
| --- | --- | --- | --- |
| 32 processes, 8 workers | 11.0, 8.0, 6.0 | 13.5, 13.4 | 6.4, 5.1, 5.4 |
| 256 processes, 1 worker | 4.4, 3.9, 4.6 | 6.9, 6.6, 7.2 | 4.0, 3.8, 4.9 |
| 256 processes, 24 workers | 0.90, 0.56, 0.49 | 3.79, 0.56, 1.06 | 0.76, 0.44, 0.99 |

Wall times of the smaller models were mostly noise there. These are CPU seconds outside the kernel for a run of 10 ms, each the mean of two. All
gave the release's record.

| Model | 0.3.0, 1 × 32 | Now | 0.3.0, 4 × 8 | Now |
| --- | ---: | ---: | ---: | ---: |
| `lognormal_learning` | 11.3 | 13.7 | 10.1 | 11.6 |
| Multi-area | 17.2 | 17.6 | 17.4 | 17.3 |
| `cortex_500k_fanout` | 14.8 | 14.6 | 15.8 | 13.7 |
| `cortex_62k` | 12.6 | 13.1 | 12.1 | 12.3 |
| `microcircuit` | 7.5 | 8.1 | 8.4 | 8.0 |

At 1 × 8, `lognormal_learning` went from 20.0 to 13.5 with the bins alone, multi-area from 24.4 to 17.8, and `microcircuit` from 10.5 to 7.2.

## Where the time goes

| Phase | Core-ns | Its largest part |
| --- | ---: | --- |
| Counting | 7.3 | 3.4 for the exchange's atomic count of each source, in 32 MB |
| Drawing into bins | 8.3 | 3.0 for finding the slot and asking for its line, and 1.7 for writing |
| Sorting the bins | 5.4 | 2.9 for the copy |

## What lost, and what was not built

- **Twice as many bins,** of 2 MB: filling them took 16.0 CPU seconds against 13.3, and sorting 8.7 against 7.7. For `microcircuit`, a half or a
  quarter as many gained nothing.
- **Drawing only once** needs the synapses in lists of unknown length, beside the table that they go to.
- **Counting sources from the filled bins** would save about 5 ns. But the records' format follows from the sharing, which follows from the counts, and a
  type's packed rows lie behind its dense ones, so a bin's slots are not known without them.

## Wrong guesses

- **Batches of some hundred connections for a range of sources make the writes cheap.** Filing them cost 10 ns, and a write still took 25.
- **The build causes the larger peak memory.** It added 2% on 32 × 8, which is gone. The 12 to 16% are the records: where rows are shared, a target needs 3 to 5
  more bits, and that can take a seventh byte, as for `microcircuit` at 1 × 8 and for `lognormal_learning`.

## With AVX2

All of the above was timed with AVX-512. On a Zen 3, a rank of `cortex_4m` on 32 × 8 then built in 11.3 s against the baseline's 8.5. A third of it was
the split of late synapses: GCC copies the table of Highway's `Compress` to the stack at every call, a trap that `packing-inl.hpp` already named. With a static
table it takes 7.4 s against 8.1. The code for AVX-512 did not change.

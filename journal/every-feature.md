# Fast on inputs that nothing was tuned for

## The problem

All tuning had used four cortical models. `bench/features` times every feature at two sizes, so that the worst gap shows.
Figures are wall time at 1×4 on a machine under heavy other load, where one figure can move by a factor of two; each gain was
therefore also confirmed in a profile. Every record was compared with that of release 0.1.0.

## Gaps and what closed them

| Case | Cause | Change | Before | After |
| --- | --- | --- | ---: | ---: |
| 1,000 static types, a delivery | A row, and its cache misses, for each synapse | Equal types share a row | 15.6 ns | 1.2 ns |
| `weights` of one of 100 types, a row | All types were drawn in full and sorted, one target at a time | Other types are only counted, 64 targets at a time | 5,540 ns | 641 ns |
| Generators with drawn delays, a neuron's step | Every target searched the spike times | Targets sorted by delay | 50 ns | 8.1 ns |
| Saving 40M STDP weights shared by source | Every worker scanned all rows, eight times | Workers scan a part each | 3.5 s | 0.6 s |
| Sparse `fixed_total_number`, a synapse | See [random-draws.md](random-draws.md) | | 105 ns | 35 ns |
| An edge file, a row | See [edge-files.md](edge-files.md) | | 365 ns | 177 ns |
| Resuming 100 `tsodyks2` types, a synapse | Each type's rows walked through all types' traces | Traces are listed by type | 74 ns | 30 ns |
| Python's arrays of 100M spikes | The whole export was held beside them | They grow in place | 71 ns, 2.4 GB | 24 ns, 1.7 GB |
| 100 `tsodyks2` types, a run | Scalar exponentials | Vectors | 2.9 s | 2.6 s |

## Sharing rows

An audit needs each delivery's own type. Not merging under `--audit` would have cost no memory, but the audit would then check
another path than the one in use. So it lists each slot's type, in 2 bytes. Types without a source in common are left apart: they
gain little, and an audit of `cortex_4m` would take 344 MB more in each process. `--compression off` never merges, so both sides
can be selected.

## What failed, and what is left

- **Exponentials looked like a quarter of the time** with 100 `tsodyks2` types. Vectors gained half of that: the rest was the cache miss
  on each row's trace, which the profile had charged to them. A row for all types needs either 16 bytes of state for each synapse or
  a dense table of traces for each source. Neither was built.
- **Delays of up to 1 s** seemed eight times slower than short ones. Most of that was the first touch of 4 GB of queues, which is
  very slow on a virtual machine whose host has not yet backed the pages. Holding back spikes instead of deliveries would save that
  memory, but a checkpoint stores pending sums, and would need them all the same.
- **Saving pending input without branches** cut its samples to about half where cells are dense, and 1.5 times as many where nearly all
  are zero. The dense case is the one that takes seconds.
- **Model files are parsed three times**, at about 40 ns a byte: to check them, to copy them, and to prove that the copy can be
  resumed. That stays.

# What `automatic` chooses

## The problem

NEST's prototype compressed a source only if two threads held two synapses each, and sent the rest once for each thread.
At 0.9 synapses for each source and thread that saves 1.5×, not 28×. Its release gave every source a dense row, which
costs more memory than no compression. We wanted one entry always, and never more memory than `off`.

## The choices

**The form of a row** is chosen by bytes. `off` pays 16 for each source, thread and type. A listed row costs 14 for each
source, table and type, and a block of 256 sources 1,040. The block is cheaper from 76 rows on; we take it from 128, since
its empty rows also cost the host's state for each row.

**The sharing** is chosen by a model of time: 8 ns for a look-up, 56 for a row, 3.2 for a hand-over, and 5 µs for each
worker at a barrier. It breaks even at 20 synapses for each source, type and worker. Our first guess, before measuring, was
9; the [layouts](table-layout.md) tie near 30 on 8 workers, and a hand-over costs more on more cores.

## The sweep

`bench_exchange sweep --workers 8`: 0.01 to 100 synapses for each source and thread; 2, 8 and 48 threads; 1, 16 and 300
types; and hubs, where one source in a thousand fires half of all spikes. Each setting's best of three runs counts.

| Question | Points of 60 | Worst |
| --- | ---: | ---: |
| Memory at most `off`'s | 60 | 0.82 |
| The same, less `off`'s index of other processes' sources, as on 256 processes | 55 | 1.47 |
| Delivery within 5% of the best setting | 37 | 2.40 |
| Within 5% of a second run of the same tables | 48 | 1.14 |

The machine was idle, and the last row shows the noise. A first sweep on a loaded machine had shown 42 points within 5%,
and we took most of its misses for noise. They were not:

- **Memory**, at 0.02 synapses for each source in the process: 1.5 times `off`'s 0.8 MB, and about equal at 0.08. Every
  source is plain, so a row saves just 2 bytes, and subscriptions and buffers outweigh that.
- **Time**, at up to about one synapse for each source in the process: `off` delivers up to 2.4 times as fast, because its
  sender has already found the row. We count only the receiver's time. Giving up the single entry would win there, and
  we do not.
- **Time**, with 300 types: up to 1.6 times the best setting, at nine points. The model of time has no term for short
  batches. That is not mended.

## What the sweep found

- With 300 types, `by_source` took twice as long as `by_target`. Each worker made four claims an interval, which left
  batches of a few rows, too short for the host to prefetch. Claims now get fewer as types get more: on 2 workers at 10
  synapses, 81 ns became 40.
- We estimated the shared table's rows as the most that any one worker had. With many types the workers' rows hardly
  overlap, so that was several times too few, and favoured `by_source`. They are now taken as independent draws.
- On one process, `off` looks up every spike of the network in the sender's table, which a real rank does for 1/256 of
  them. Counting that time made `automatic` look better than it is, so the picture leaves sending out.

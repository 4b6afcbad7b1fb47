# What a checkpoint holds

## The problem

A process of the target run has 172M synapses. Static ones can be drawn again from the seed, but plastic ones are up to
3.5 GB of state. Any layout must be able to load a checkpoint, and the record must never get a gap or a repeat from a
rollback.

## State

| Option | Verdict |
| --- | --- |
| An image of each process's arrays | Fastest to write, but tied to the layout. Not built. |
| Items gathered in memory, written in the background | Doubles the peak memory of a plastic model. Not built. |
| One opaque item per source, streamed into the page cache | Chosen. |

With `bench_checkpoint --item-bytes 16000` (1 GB, ext4, a busy 32-core machine), a save held the host up for 0.35 s, and
the process peaked at 69 MB.

A wrong guess: that eight workers would write eight times as fast. They took 0.40 s. Buffered writes to one ext4 file
take the inode's lock, so only the host's own packing and the checksums run in parallel.

A throwaway probe wrote 2 GB from eight threads in pieces of 256 KB:

| Way | GB/s |
| --- | ---: |
| One file | 1.8 to 2.2 |
| One file, allocated first | 2.2 to 3.7 |
| One file through `mmap` | 0.14 |
| A file for each thread | 7 to 11 |

Several files for each part would make the pause about four times shorter. They were left out: automatic checkpoints
cost 3% either way, only more or less often, and a part that is one file is renamed, copied and checked in one step.
`bench_checkpoint --processes 8` shows the gain (0.11 s against 0.49 s for 1 GB), and it is the first thing to build if
the span between checkpoints of a large plastic process must shrink.

## The record

| Option | Verdict |
| --- | --- |
| Each process keeps its own record files, merged when read | P × segments files to list, copy and repair at every recovery, and a 4,000-way merge for every reader. Not built. |
| A checkpoint waits until machine 0 has the record | Simple, but puts one machine on every checkpoint's path. Used only on one machine, where it lets a reader see every saved step. |
| The record streams up a tree to two keepers; a part carries the tail that has not arrived | Chosen. |

So only two folders hold segments, and few: 100M spikes ended in 8 files of 1.99 bytes a spike, and were read in 0.5 s.
The same stream spills the record when checkpoints are far apart. Segments may therefore run ahead of the last
checkpoint; the mark hides those steps, and after a rollback the later epoch's segments override them.

A mistake in the first version: one task both packed spikes and committed checkpoints. A checkpoint that takes a minute
to copy would have filled the queue of spikes and stalled the simulation, and a queue long enough to soften that took
the benchmark's peak memory to 229 MB. With a task for each job it is 78 MB.

## Counts

Each part holds its process's share of the spike count, the record's digest and the host's totals. They add up, so no
round is needed to save them, and on another layout whoever reads a part inherits its share.

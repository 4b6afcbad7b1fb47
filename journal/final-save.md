# The final save, and what saving costs the exchange

## The problem

On 256 machines the final save of `cortex_4m` took 1 to 7 s. A part was 12.5 MB, nearly all pending input. Smaller items
remove most of that, so this entry is about what remains. The serial steps after the last interval were counted from the code:

| Step | Release 0.2.1 | Now |
| --- | --- | --- |
| Index in a part of 15,625 items | 375 KB | 109 KB |
| Copying a part | A round trip for each 256 KB, and one for the end: 50 for 12.5 MB | 2 MB under way; the end follows the data |
| Syncing it | Before the copy, and the copy's after it | The disks begin while the network copies |
| Collecting the last spikes begins | After the state is written | Before |
| Spikes left to collect | Up to 4M | Cut again shortly before the end: under a quarter of a million, or those of the last few intervals |
| Their way to the second keeper | 21 senders in turn and then the keeper, each with a round trip for every 256 KB | One all-to-all, and a round trip for every three slices of 128 KB |
| Merging old segments | Awaited | Left to the next start |
| Collectives after the record is stored | 4 | 3: the sum of the counts is also the first barrier |
| Collectives for the report and the farewell | 6 | 3: one for all figures |

## Who merges the record

A tree merged all spikes on rank 0. On a machine with one core, that time is taken from the simulation, and all wait.
`bench_checkpoint --processes 256 --machines 256 --sources 4000000 --item-bytes 70 --spikes 140 --intervals 230`, with the
collecting thread's processor time printed, three times each in turns on a busy machine:

| Design | Slowest process, for 4M spikes | Mean process | Slowest in the final save |
| --- | ---: | ---: | ---: |
| A tree with eight children a node (up to commit "Let status 0 rest only on checked files") | 69 to 83 ms | 2.0 ms | 60 to 68 ms |
| Slices of steps, merged by up to 32 processes (chosen) | 13 ms | 3.7 ms | 2 to 3 ms |

The mean doubles, because the all-to-all relays each byte. An interval waits for the slowest, not for the mean.

## Spike frames

They share links with this traffic, and queue behind what is under way. A background copy keeps 256 KB under way, as
before, but in two chunks, so that the link does not idle. Keepers ask for three slices at a time; if all 32 were sent at
once, 4 MB would meet at one port.

## Large parts

Two processes with 0.9 GB each, and a copy of each, on one disk (`--processes 2 --machines 2 --sources 31250 --item-bytes 57600
--workers 3`): the final save took 2.6 to 4.5 s, and 3.8 to 5.4 s before. `dd` with `conv=fsync` wrote the same 3.6 GB in 2.8 s.
On a quieter machine it took 2.3 to 2.8 s. Writing 0.9 GB into the page cache held six workers up for 0.35 s.

Rewriting those parts for three processes takes 6.3 to 9.8 s, with reading, checking and loading. Most of its processor time went
to fresh pages. Rounds of 4 MB in place of 16 gave 7.2 to 8.4 s, which is no clear gain, so they stay.

## Wrong guess

The wall time of that benchmark with 256 ranks as threads shows no gain: 0.4 s before and 0.6 s after, with a spread of 0.3 to
0.9 s. Its thousand threads share a few cores and it has no latency, so it measures the sum of all work, which grew.

## The rules of 0.4.0

- Under `--checkpoint-every auto`, a checkpoint's cost is the time that the last one took from the simulation, on the process that lost
  most. One that is still being copied when the run ends is given up for the final one.
- If the first two disks fall 32 MB a process behind in storing the record, the simulation waits for them. A checkpoint waits from 8 MB.

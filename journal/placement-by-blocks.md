# Placing sources by blocks

With ids dealt out one by one, every process has a few neurons of every area. So it hears every spike: 584 kB an interval for 320 areas on
2,560 processes, against 56 kB for 32 areas on 256. Whole areas on their own processes had lost before, since the ranks of busy areas had 1.5
times the work. `Placement::blocks` lies in between. This page is about which process gets which block.

The loads below are calculated, not timed. They are the deliveries of the busiest rank over those of the mean one, in a cortex of areas on a
ring. A neuron has 7,800 synapses from its own area and 400 from each of eight others. In *static*, every fourth area fires twice as fast.
*Learning* also counts the synapses between excitatory neurons twice. In *burst*, one area fires at five times the rate of all others.

## Groups

Dealt over all 2,560 processes, a rank's 48 blocks come from 48 distant areas, and each hears eight more. So the rank still hears nearly all. With groups
of consecutive ranks that own consecutive ids, it hears its group's areas and their neighbours.

| 320 areas, 48 blocks a rank | Areas heard | Static | Learning | Burst |
| --- | ---: | ---: | ---: | ---: |
| One group of 2,560 | Nearly 320 | 1.02 | 1.05 | 1.05 |
| **Groups of 256** | 46 | 1.01 | 1.02 | 1.14 |
| Groups of 64 | 22 | 1.01 | 1.02 | 1.49 |

`bench_pull --processes 2560 --areas 320 --workers 30` took 0.38 ms an interval with groups of 256, and 4.5 ms with `--group-size 2560`, in one run each on
an idle Zen 3. A rank of 256 took 0.21 ms.

The price is that load evens out only within a group. If a whole stretch of dozens of areas is busier than the rest, its group is the slowest.
Runs of fewer than 384 processes have one group.

## The order within a round

The first version gave block b to rank b mod P. That was a wrong guess. Counts of areas and of processes tend to have common factors, so a rank got the same
part of every area, or only the odd areas. Some ranks then had no inhibitory block, and others had every busy area.

| Learning | Same order | Rounds begin at multiples of the golden ratio | **The first rank drifts once through all** |
| --- | ---: | ---: | ---: |
| 16 areas, 4 ranks of 16 blocks | 1.10 | 1.03 | 1.00 |
| 32 areas, 32 ranks of 16 blocks | 1.21 | 1.03 | 1.02 |
| 32 areas, 256 ranks of 48 blocks | 1.14 | 1.04 | 1.02 |
| 8, 12, ... 96 areas there: mean and worst | 1.06, 1.21 | 1.05, 1.11 | 1.03, 1.07 |
| The same, but burst | 1.02, 1.05 | 1.05, 1.08 | 1.03, 1.05 |
| 8, 12, ... 96 areas on 32 ranks of 16 blocks | 1.10, 1.47 | 1.10, 1.21 | 1.06, 1.47 |

The golden ratio scatters a rank's blocks, so that it may get two of a bursting area and none of the next. The drift keeps them almost evenly
spaced. It still has bad cases where a rank has far fewer blocks than there are areas. A prime number of blocks for each rank did as well as the drift, but
47 blocks leave one of 48 workers without its own.

## Uneven shares

A group repeats the pattern of turns that `Placement::weighted` has, with blocks in place of sources. Groups get blocks in proportion to their
shares. A share is met to about one block, so a very small one may be empty.

## Nothing is stored

That holds until neurons move; see [shards](shards.md).

A placement is a few numbers for each group, and follows from the model and the options. A checkpoint's parts name the id of every item, and
hold the placement's digest only to tell whether a rank can read its own part. So blocks needed no change of a stored format, and the digests of the
older placements are as they were.

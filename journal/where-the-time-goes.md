# Where the time goes at the target's size

## The question

The target's network had run on 64 machines, and only means and maxima were known of it. The users have 256 processes.
With so many, is the time in computing, in sending, or in waiting for the last machine, and why is that one last?
One machine cannot tell: the network needs 1.3 TB of memory, and its tail comes from machines that differ.

256 machines of 8 cores could not be had, so this ran on **64 virtual machines of 8 cores** (AMD EPYC, AVX2), with the whole network: 80 learning areas, 10M neurons and 110 billion synapses.
The code was `8babf1ca`. Each column is one run. These machines talk through tunnels that use their own cores, and their hosts have other tenants.

```sh
bench/whole_runs/areas.py 80 --learning > areas.toml
bench/whole_runs/watch_machine.py notes.json --interface eth0 -- spikemux run areas.toml --out run --hosts ... --trace 300
bench/whole_runs/time_table.py run notes-of-0.json notes-of-1.json ...
```

## The limit

An interval of 1.5 ms has 1.07 billion deliveries, or 16.7 million for each machine. Each must read and write 13.6 bytes of synapses.
The median machine streamed 38 GB/s (`bench_memory_bandwidth`; the range was 13 to 65), which gives **6 ms an interval, a real-time factor of 4, or 2.9 core-ns an event**.
That takes perfect balance, and leaves out the neurons. The network's limit lies below it, and can overlap: 144 kB at 100 MB/s, and three hops of 1 ms, are 4.4 ms.

Two measured floors lie higher. In random rows of 192 bytes the median machine read 18 GB/s, which gives 13 ms. And `bench_bare_exchange`, with frames of this size and no computing at all,
took 25 ms in the median, 55 in the mean and 221 at the 99th percentile. So on these machines no design that exchanges in every interval is likely to come within four times of the limit.

## The first table

Times with three figures are those of half, 90% and the last of the machines.

| | Default options | Without checkpoints |
| --- | --- | --- |
| Model time, and its wall time | 966 ms in 134 s | 450 ms in 35.6 s |
| Real-time factor; core-ns an event | 139; 99 | 79; 58 |
| Times the limit | 35 | 20 |
| An interval: the median, the slowest 1%, the slowest | 105 ms, 371 ms, 35 s | 115 ms, 240 ms, 282 ms |
| Building, s | 18.6, 24.3, 28.3 | 11.9, 15.3, 21.3 |
| Computing, s | 23.6, 38.4, 41.1 | 10.1, 13.4, 25.1 |
| Packing and sending spikes, s | 0.8, 1.4, 1.6 | 0.24, 0.33, 0.59 |
| Waiting for other machines' spikes, s | 47.1, 52.1, 53.7 | 24.9, 26.6, 27.8 |
| **Held up by saving, s** | **61.6, 62.5, 63.0** | 0 |
| The last save, s | 7.6, 7.7, 7.8 | 0.2 |
| Ms into an interval at which a machine begins to send; the mean, with stalls | 114, 137, 179 | **26, 54, 103** |
| Ms at which it has all spikes | 188, 194, 242 | 117, 124, 141 |
| Until 90% have begun to send | Not apart from the stalls | 69% computing, 31% waiting for spikes |
| The median machine's cores over the whole command | 20% in programs, 10% in the kernel, 68% idle, under 0.1% waiting for a disk | 30%, 5%, 62%, 0% |
| Stolen by the host, % | 1.9, 9.9, 18 | 2.1, 11, 38 |
| Written and sent by the median machine | 4.9 GB, 2.5 GB | 2 MB, 46 MB |

A third run with `--shares equal` and default saving took 116 core-ns, of which 59% was held up by saving. The default shares had stayed equal too.
The runs ended at different steps, so their digests could not be compared.

## Why the last ones were last

Not for more work: all had the median's deliveries, to within 1.1%.

**In a save, a slow path between two machines.** A machine sends all its copies to the opposite one. In the third run, most sent 60 to 75 MB/s, but 30 and 62, and 21 and 53, sent 14 MB/s, in lockstep,
and twice that once others had finished. So a few pairs share a bottleneck. The simulation may have only 30 s unsaved, so all 512 cores stood still for 20 to 40 s in each save, while those pairs finished.
The disks were never the limit. In the first run, 30 and 53 were also the last to send in 45% of the traced intervals, although they computed faster than the median.

**In an interval, a robbed machine.** Without checkpoints, five machines were last in 90% of the intervals. Their hosts took 21 to 38% of their time, and a delivery took them 1.9 to 2.5 times as long.
In the first run, a few minutes earlier, the same five had lost 1 to 7%. After the last had begun to send, the median machine had all spikes within 14 ms.

## What follows

| Part of an interval of 208 ms | Ms | What would shorten it |
| --- | ---: | --- |
| Held up by saving | 96 | Send less and more rarely, scatter each machine's copies over several paths, and let no slice hold up a checkpoint. |
| Waiting for the last machine and the relays | 68 | Move shards off a robbed machine within seconds, and keep copies from delaying spikes. |
| Computing on the mean machine | 41 | The kernel, which is at 7 times the limit. It is the smallest of the three here. |

## The second table: links are sent between checkpoints

`4bb84f7e` sends slow links apart from the checkpoints, and scatters their copies ([slices](two-levels-of-slices.md), [shards](shards.md)). It and the first table's code each ran once, one after the other, for 1,350 ms on 64 new machines.
These had AVX-512 and streamed 53 GB/s in the median, so the limit is 4.3 ms an interval, or 2.0 core-ns. Both runs gave the same digests of record and weights.

| | `8babf1ca` | `4bb84f7e` |
| --- | --- | --- |
| Wall time; core-ns an event; times the limit | 179 s; 95; 46 | 149 s; 79; 39 |
| An interval: the median, the slowest 1%, the slowest | 125 ms, 793 ms, 18 s | 121 ms, 709 ms, 9 s |
| Computing, s | 19.3, 28.2, **66.0** | 17.5, 26.4, **66.8** |
| Packing and sending spikes, s | 0.8, 1.3, 2.6 | 0.7, 1.0, 1.9 |
| Waiting for other machines' spikes, s | 106, 110, 111 | 101, 104, 104 |
| Held up by saving, s | 51, 52, 56 | 28, 29, 32 |
| The last save, s | 13.3 | 6.0 |
| Ms into an interval at which a machine begins to send | 124, 155, 209 | 46, 74, 156 |
| Written and sent by the median machine | 7.6 GB, 4.0 GB | 3.9 GB, 2.2 GB |
| Stolen by the host, % | 3.5, 12, 44 | 2.3, 10, 48 |

Saving now holds the run up for 19% of its time, where 3% are wanted. Part of the gain is only that fewer slices were sent in these 150 s, so a longer run must show that the cycle keeps up.

**The last machine now sets the pace.** Ranks 32 and 27 lost 43 to 48% of their time to their hosts through both runs, and a delivery took them 3.0 to 3.8 times as long as the median machine. In the second run they were last in 72% of the intervals.
Neither run moved a shard off them. The mean machine computed for 11 core-ns an event, so all the rest is coordination.

What stands in the way, in the order of its cost:

1. **No shard leaves a robbed machine in time.** A move is still a save, a build and a replay on all machines. The slowest machine computed for 67 s, and the mean one for 20.
2. **The exchange has a tail of its own.** The run took 54 s more than the slowest machine's computing and the saves together. In each interval another machine may be late, and frames cross two relays that may be robbed or busy with copies.
3. **The brief checkpoint** is 210 MB for each machine, mostly pending input, and crosses the slowest path in every save. It has since [shrunk to 17 MB](brief-input.md).

## The third table: small brief checkpoints

`3ab72bce` has [brief checkpoints without pending input](brief-input.md), and lets fast machines take more neurons. It ran once, for 2,700 ms, on 64 new machines with a witness and a spare. **These were other machines than above,** and the older code did not run on them, so not all of the gain is the code's.
The first machine's files were too large to fetch, so the trace is lost, and their bandwidth was not measured.

| | `4bb84f7e`, from above | `3ab72bce` |
| --- | --- | --- |
| Real-time factor; core-ns an event | 110; 79 | 47; **34** |
| An interval: the median, the slowest 1%, the slowest | 121 ms, 709 ms, 9 s | 57 ms, 384 ms, 2 s |
| Computing, in % of the wall time | 12, 18, 45 | 29, 36, 53 |
| Waiting for other machines, % | 68, 70, 70 | 60, 65, 71 |
| Held up by saving, % | 19, 19, 21 | **6.7, 6.9, 7.1** |
| The last save, s | 6.0 | 3.7 |

The mean machine computed for 10.3 core-ns an event. The calibration gave shares from 0.63 to 1.09, and no move followed.

What stands in the way now:

1. **The exchange's tail.** The run took 51 s more than its slowest machine's computing and the saves together, which is 28 ms in each interval. The bare exchange took 25 ms in the median on the first cluster, so this is mostly the tunnels and the hosts.
2. **The slowest machine** computed for 68 s, and the mean one for 39.
3. **Saving,** at twice the 3% that are wanted.

## One machine, beside 0.8.2

`14a49dc2` and 0.8.2 took four turns on a quiet EPYC with 32 cores, with default options and the seed 8841. Their digests were equal. These are the real-time factors.

| Model | 0.8.2 | `14a49dc2` |
| --- | --- | --- |
| `cortex_62k` | 0.703, 0.690, 0.718, 0.723 | 0.681, 0.708, 0.699, 0.710 |
| `cortex_62k_stdp` | 2.38, 2.31, 2.43, 2.41 | 2.45, 2.48, 2.52, 2.42 |
| `microcircuit` | 0.349, 0.352, 0.401, 0.402 | 0.386, 0.365, 0.384, 0.362 |
| `areas.py 16 --scale 0.1 --learning` | 6.35, 6.57, 6.60, 6.46 | 6.28, 6.63, 6.58, 6.33 |

Nothing became faster here. `cortex_62k_stdp` was slower in every turn, by 3% in the median.

## Why was `cortex_62k_stdp` slower?

Only a part of the cause was found, and nothing was mended. These are the seconds of nine turns with three seeds, on a quiet EPYC with 32 cores.

| | Median | Range | Outside the engine, ms |
| --- | ---: | --- | --- |
| 0.8.2 | 1.98 | 1.89 to 2.31 | 42 to 48 |
| `0b17ae54` | 2.00 | 1.88 to 2.08 | 48 to 66 |
| The same with `aligned-kernels.patch` | 2.01 | 1.86 to 2.19 | 50 to 65 |

The present code was slower in six of the nine turns, by 2.4% in the median of the pairs. One program's runs of one seed differ by more than that.

- **Outside the engine, 0.6% are certain.** The two readings of [the vital signs](vital-signs.md) take 4 ms of those 12, nearly all for finding the sample. That happens once, so a longer run does not feel it. The rest has no single function.
- **The kernels are not it.** With AVX2 their main functions have at most 20 instructions more than in 0.8.2. Side by side on a Xeon, the samples of the four largest that learn agreed to about 1%.
- **Their addresses had moved,** so we tried aligning them. That was a tie, and is in [bench/lost_designs](../bench/lost_designs/README.md).

Both releases spend about 13 ms on the log of spikes, in one worker for which the others then wait. That is the next 0.6% to get.

## The suite beside 0.8.2

`e3aa33a9` and 0.8.2 took three turns on a quiet EPYC with 32 cores, by `bench/suite/suite.py --seed 4127 --core-s 40`. All records were equal, and no model's peak memory grew by more than 1.4%. These are the real-time factors.

| Model | 0.8.2 | `e3aa33a9` |
| --- | --- | --- |
| `narrow` | 0.555, 0.554, 0.545 | 0.542, 0.539, 0.533 |
| `one_weight` | 0.661, 0.670, 0.647 | 0.650, 0.634, 0.633 |
| `wide_static` | 0.530, 0.512, 0.513 | 0.541, 0.508, 0.492 |
| `narrow_learning` | 1.46, 1.43, 1.41 | 1.46, 1.45, 1.41 |
| `wide_learning` | 0.427, 0.410, 0.408 | 0.422, 0.412, 0.411 |
| `sparse_learning` | 2.87, 2.85, 2.87 | **3.10, 2.99, 2.91** |
| `depressing` | 0.693, 0.693, 0.742 | 0.682, 0.698, 0.689 |
| `areas` | 1.06, 1.09, 1.06 | 1.04, 0.988, 1.02 |
| `learning_areas` | 3.09, 2.78, 2.91 | 2.89, 2.88, 2.63 |
| `many_areas` | 0.717, 0.642, 0.614 | 0.666, 0.622, 0.593 |
| `large_quiet` | 2.03, 1.80, 1.78 | 1.86, 1.83, 1.71 |
| `bursting_hubs` | 0.833, 0.782, 0.812 | 0.777, 0.792, 0.789 |
| `conductances` | 0.511, 0.476, 0.481 | 0.490, 0.487, 0.497 |

`sparse_learning` lost 4%, and 5% in six further turns, where 3% are allowed. One part in five of that lay outside the engine. The rest was spread over all functions that wait for memory, whose source had not changed, and its cause was not found.

That model has the most spikes for its deliveries, so the log of spikes takes 4% of its time, in one worker. Filing a spike took two cache misses, since a train had only one spike waiting when its group's turn came.
These are the nanoseconds a spike of adding and filing, from one profile each of 10M spikes of 400,000 neurons:

| Trains in a group; spikes waiting for each | Adding | Filing |
| --- | ---: | ---: |
| 4,096; a half | 14 | 35 |
| 512; four | 38 | 15 |
| **1,024; four, and the groups' ends are prefetched** | 19 | 17 |

`8f95e142` has the last of these, and took three more turns with 0.8.2, with the seed 6311. All records were equal. The host took time from three of the six runs, and `sparse_learning` then took 3.74 and 4.16 with 0.8.2, and 4.67 with the new code.
In the undisturbed runs it took 3.13 with 0.8.2, and 3.05 and 3.12 with the new code. In the one undisturbed pair, no model lost more than 1.6%. That is too little to show that the 3% are kept.

Larger groups would add faster, but each filing would delay an interval by half a millisecond, and among 256 ranks some rank always files.

# Recorders

## The problem

Samples must have the same bits on every layout and after every fault, and must cost nothing where there is no recorder.

## Multimeters

The kernel keeps a neuron's state in registers for a whole interval. A subgroup with a sampled neuron ends its run of steps at each
sample instead, and is read between two runs. Other subgroups, and the kernel, know nothing of it.

## When a weight is sampled

A weight changes when a spike passes, which is after the interval in which it was fired. Sampling every 100 ms with an interval of
1.5 ms falls inside an interval.

| Option | Against |
| --- | --- |
| Take the weights as they are, as NEST's `GetConnections` does after `Simulate` | They lag by up to an interval. A run that ended inside an interval and was extended has delivered more by then, so the bits would depend on the run's history. |
| Allow only multiples of the interval | It refuses most round numbers, and depends on the shortest delay. |
| Split the interval at the sample, and exchange twice (chosen) | One more exchange for each such sample. |

A sample is then exactly what a checkpoint at that step holds, and a test compares the two.

A sample names its synapse by the target and a count, since source, target and a number for repeated pairs do not fit in 64 bits.
`traces` draws the targets' connections again to name the sources. Weights that do not learn are never stored for the same reason.

Going through all learned weights, as a checkpoint does, would take as long as one for each sample. So the sampled slots are found once,
when the network is built.

## What sampling costs

In release 0.3.0, 1,000 neurons of `cortex_62k` every millisecond cost 10% on 32 workers: about 100 ns a sample, in copies, page faults, a sort and
the merging of small segments. Two samples of 10M weights took a run from 1.5 s to 26. A step's samples were one block, which one process sorted and
merged whole, so its memory hardly fell with more processes, and the checkpoint then stored them again in its tail.

| Part | Options | Chosen |
| --- | --- | --- |
| From the workers | Lists of 24-byte samples, gathered and sorted; or bare values at fixed places | Fixed places, by worker, so that no line is shared. Any worker may fill them, and they are read in the order of the ids. |
| To the library | All in one vector; or portions | Portions of 4,096, packed while they are in the cache. A host that gives all at once works as before. |
| Blocks | Whole steps at 11 or 12 bytes a sample; frames of bare values with a stored layout; or a tag before each value | Tags: 9 bytes, with one short loop each way, and a step may have many blocks. A stored layout would save one more byte. |
| Between processes | Unmerged streams that every reader merges; a whole step in one merger; or slices that end at any sample | Slices, in rounds of 262,144 samples. Each process proposes ends by its share, and the earliest wins. |
| A checkpoint's tail | All that the keepers lack; or at most 8 MB | It waits for the keepers above 8 MB. |
| `traces` | Sort a step in memory; read it once for each range of sources; or merge sorted runs from a file | The file. Reading again would be quadratic. |

Only the first option of each row (the release) and the chosen one were built. `bench/features/samples.py`, on 8 threads of a machine with a load of 40 to 48
on its 32 cores, three runs each:

| 10M weights | Release | Now |
| --- | ---: | ---: |
| No sampler, s | 1.3–2.0 | 1.3–1.6 |
| Two samples, s | 25–26 | 2.2–2.5 |
| The run's peak, MB | 2,020–2,150 | 500–550 |
| `traces`, s | 16–19 | 5.1–5.6 |
| `traces`, MB | 1,280 | 60 |

A record of version 2 still has its one block a step, and takes `traces` to 400 MB.

| Peak of the largest process, MB: `plan` and measured | 1 process | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| 5M weights every 25 ms, release | 1,097, 1,133 | 559, 1,022 | 291, 930 | 156, 900 |
| Now | 311, 262 | 196, 194 | 120, 120 | 76, 81 |
| 50,000 potentials in every step, release | 597, 1,027 | 309, 511 | | |
| Now | 251, 219 | 166, 167 | 116, 104 | 91, 89 |

The release's figures in this table are from the report of the fault. `plan` assumes that the disk falls behind, which for a lone process it did not.

On the loaded machine, whole runs of `cortex_62k` differed by more than a multimeter costs. The report's phases gave 23 ns a sample between two
intervals, where the other workers wait: 12 to take the values and 12 to pack them. I had guessed that page faults would dominate again, but 8M samples
added only 600. Half of the taking was waiting for lines in other cores' caches, and prefetching a portion's values brought it from 17 ns to 12.

Five pairs on an idle Zen 3 gave 1.2% on one day and 4.8% on another, with runs of 1.6 s. On a Zen 5 the phases then showed 5 ns a sample for taking and 9 for
packing, or 2% of the run. Packing on the workers would hide most of that, but needs a block for each worker and a merge; it was not built.

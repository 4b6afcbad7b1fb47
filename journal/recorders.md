# Recorders

## The problem

Samples must have the same bits on every layout and after every fault, and must cost nothing where there is no recorder.

## Multimeters

The kernel keeps a neuron's state in registers for a whole interval. A tile with a sampled neuron ends its run of steps at each
sample instead, and is read between two runs. Other tiles, and the kernel, know nothing of it.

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

The aim was under 2% for 1,000 neurons of `cortex_62k` every millisecond. **That is missed.** With 32 workers on 32 virtual cores of Zen 3, over 4 s of model
time, in nine pairs of runs each:

| | Longer than without the recorder |
| --- | ---: |
| Samples sorted by comparing | 15% (3–22) |
| Sorted by counting (chosen) | 10% (2–18) |

The workers' own part is small. The rest is the background task that sorts, packs, merges and writes, about 100 ns a sample on that machine. With no core
to spare it holds up one worker, and so all. In a profile about a third of it is page faults, since each batch passes through several fresh buffers. Frames of
bare values, kept in reused buffers and stored as they are, would remove most of it, and need another block format.

A weight sample is large: 4.4 million weights took 880 MB on their way to the disk, which `plan` counts.

# The engine's finer rules in 0.7.0

[The manual](../docs/builders/engine.md) gives the outline and the terms. None of these rules changes a result.

## Rows

- Without blocks, the build appends each connection to the *bin* of its range of sources. Each bin is then sorted into its rows within the cache.
- A static weight is stored as a position among the given ones, or as a float32 counted from the type's smallest. With one weight and one delay for each projection, and up to 65,536 targets, a synapse takes 2 bytes.
- Static types, and `tsodyks2_synapse` types with equal parameters, share their rows if a source has several of them. They do not with `--compression off`, nor the latter in a branch. `--audit` then takes 2 more bytes for a synapse's type.
- Most static rows are sorted by tile and delay. Where a sample shows more than two neighbours for each queue, those are copied there together.
- Late synapses get rows of their own if each worker has 10 million of their type.
- A row type leads to one port, so neither a synapse nor a queued delivery has a bit for it. A tile takes only the ports that its neurons have.

## Weights that stay doubles

A weight that was given as a number stays a double if its target's potential jumps by it, and lies in an array of its own. Where a population has one such
weight of each sign, the float32 sum tells how many arrived. Otherwise the double goes into sums that have as many
planes of doubles as the weights' digits need. Through a queue it travels as up to three float32 parts.

## Learning

A batch numbers its synapses through, and potentiates in rounds, from the targets' earlier spikes to their newest. With AVX-512 VBMI, rows of 24 or more synapses on average are read and written 16 at a time.

## Blocks

- Each thread gets the same number of blocks, of up to 1,024 neurons, or 2,048 if it has 8,192 or more. Each of several processes gets at least 16.
- A block's index has 4 or 8 bits for a row's length. That is under 1.4 bytes for each source of a feed, unless a row has more than 255 synapses.
- A *piece* is the part of a block's feeds that one worker claims. A piece whose delays are all two intervals or more is read during the next exchange.
- A ring covers the delays of half of all synapses.
- Other workers can look up and queue for a busy block, but one worker adds up its input and updates it. Without rings, idle workers take over that worker's other blocks.

| Path | When | What happens to a delivery |
| --- | --- | --- |
| Ring | A worker's rings take at most 1 MB, and the feed's delays fit into them. | The block's own worker adds it at once. |
| Kept row | There are no rings, the row is static, and on average 28 or more of its synapses fall due in an interval. | The row is sorted by delay, and each update reads the part that is due. Only the position in the row is stored. |
| Queued | Otherwise, as for the pool, or when a worker helps with another's ring. | It waits in its window's queue. |

## Queues and sums

- A tile consists of *subgroups* of up to 256 neurons of one model. Its sums for one window take half a core's second-level cache, and at most 512 KiB. Where a worker has many neurons, a window can be as short as one interval.
- A sum is a 32-bit count if all weights are static, and multiples of one unit below 2^29.
- In a burst, writers add up a queue that outgrows six times its sums as doubles.
- Long delays make many queues. Beyond 2,048 in a process, appending to any of them is slow, so `--sharing auto` keeps long rows with one worker. It also does so where shared queues would take more memory than the synapses.
- A checkpoint's spikes are passed through the rows 262,144 at a time.

# Gathering and replaying learned weights

## The problem

A machine of the target has 1.1 billion learned weights on 8 cores. Saving may take 3% of the time, and a lost machine 120 s. The faster the replay, the older the stored
weights may be, and the less there is to save. But gathering a weight took 12 to 19 core-ns, and the replay was slower than the simulation.

The figures are from `bench_rank_weights` with 20 learning areas on 64 processes, which has the target's blocks and rows. It ran on a Zen 5 that others kept busy, once or twice for each figure.

## Gathering and loading

A weight needs its record of 11 bytes read, and 8 bytes written to one of 2,000 lists. A slice needs one more pass, which counts. That is about 2 ns at the 10 GB/s of a core.

| Core-ns a weight | 5 slices | All |
| --- | ---: | ---: |
| Before: records unpacked into arrays, and nothing asked for ahead | 12–15 | 18–19 |
| Pieces of 64 records, asked for eight pieces ahead and read in place, one block at a time | 2.2–3.7 | 2.6–3.9 |
| The same in eight passes, where a worker has too few blocks for that | | 15 |
| Those passes without the blocks that have none of their neurons | | 6.1–7.5 |
| With pooled rows, which serve many blocks, so that all lists are needed at once | 6.0–8.6 | 8.0–11 |
| That with the lists' memory kept from one save or stage to the next | 3.6–3.9 to gather, 5.6 to load | |

With one rank of `hpc_4m`, all weights take 13 to 14 ns in place of 17 to 18. Its eight passes read 80 bytes for each. That misses the 7.5 ns of 0.6.0, whose addresses lay apart from the weights.
Fewer passes, or a copy of the addresses, would raise the peak memory by a tenth, and a long run saves in slices.

A replay from step 0 draws the first weights again. That took 76 ns a weight, mostly in sorting each neuron's connections by comparisons. By digits it takes 25.

## The pause

On real machines, each brief checkpoint held the run up for 1.3 s, which was 4% of its time. A file takes one write at a time: six threads wrote 800 MB to one file in 0.26 to 0.33 s, and to six files in 0.07 s.
Larger or aligned writes, reserving the room, reading the pages in first, and `O_DIRECT` gave no reliable gain. In a virtual machine, fresh pages added up to 1.3 core-s for each GB.

So the items now wait in memory, up to a sixth of the weights' size, and the saver writes them. Six workers with 4.3 GB of weights saved six times, with 8 slices each. The figures are from two runs in turn:

| | All pauses, s | Longest interval, s | Simulating, s |
| --- | --- | --- | --- |
| Written at once | 3.0, 2.7 | 1.07, 1.03 | 16.4, 16.4 |
| Held in memory that is kept between saves | 1.4, 1.0 | 0.61, 0.34 | 15.3, 14.4 |

With fresh memory for each save, holding gained nothing. Keeping it adds 1.5 GB to the 17.5 GB of a machine of the target, by calculation.
In the first version, the last items of the slices went into the room that the brief part had taken. The fault simulation found that in 18 of 3,000 seeds.

## The replay

A stage of a chain has about 3 spikes of each neuron. The earlier replay gave each spike of either neuron a turn with a logarithm and an exponential, and grouped the synapses by their number of turns.
That made 2.3 turns for a delivery, since it also went through the target's spikes after the source's last.

[The lanes have since been made faster.](a-faster-replay.md) Now a turn passes the target's next spike if that is due, and then the source's, whose decay comes from a table. For Poisson spikes that is 1.5 turns a delivery. Their number
is not known beforehand, so a synapse that is done leaves its lane to the next. The trace that a tie needs is worked out once for each of the target's spikes.

| Core-ns a learning delivery | Before | Now |
| --- | ---: | ---: |
| The areas, 3 spikes | 13–16 | 6.7–9.3 |
| The areas, 12 spikes | 9.5 | 6.9 |
| A rank of `hpc_4m`, 3 and 12 spikes | 20, 11 | 15, 7.4 |
| `bench_replay`, 2,000 targets, 3 and 12 spikes; the least of seven | 7.7, 5.1 | 5.4, 4.0 |
| The same, 100,000 targets and 7 spikes | 6.3 | 5.6 |

The weights' digests were equal. With the last row's targets, it first lost a fifth, until three lines of each target's spikes were asked for in place of two.

The arithmetic alone takes 1.1 ns a delivery with AVX-512, and the scattered loads 0.9. So the replay is still three times its roofline on an idle core, and takes about two thirds of the
simulation's time. A quarter of it goes into giving a synapse its lane.

Each stage also sent every source's trace to every process, which is 200 MB for the target, by calculation. Now the traces stay from one stage to the next, and a stage sends only those of the slices that it loads.

## Not built

Three other designs were counted through, from the measured costs of their operations. Each came out within a third of the chosen one.

- **The simulation's own kernel,** fed with long intervals. It needs less code, but fetches a weight for each spike.
- **One target's synapses side by side,** which fills all lanes of a potentiation. The depressions in between then fill less than half of theirs.
- **All pairs of up to four spikes of the source and those of the target,** with masks in place of scattered loads.

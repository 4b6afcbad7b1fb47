# Pending input in a brief checkpoint

## The problem

[At the target's size](where-the-time-goes.md), each save sent 210 MB a machine over paths of 14 to 100 MB/s, and held the run up for 19% of its time. Nine tenths of that were pending sums: about 140 for a neuron, at 9 or 10 bytes each.

## The options

| Option | Verdict |
| --- | --- |
| Pack the sums | Not built. A sum has about 27 significant bits, so by calculation the checkpoint would only halve. |
| Let the replay deliver the last spikes | Not built. A slice that is stored at the checkpoint's own step cannot be taken back before its spikes, and fresh links are stored just there. Each of the replay's kernels would also need a way to deliver. |
| Store the spikes in flight, and set aside what a source's earlier spike has delivered when its next one comes | Not built. A save is not known in advance, so every interval would pay. |
| **Store the spikes in flight, and the exact difference between the sums and what those spikes would bring through the present weights** | **Chosen.** |

A learning synapse changes only when its source fires, so it still has the weight that it last delivered. The two differ only where a source has fired twice within a delay, and that difference nearly always fits a float32.

Since the difference is exact, no rule needs a case of its own. Short-term plasticity, normalization, dopamine, weights that stay doubles, and a start from a whole checkpoint only make it larger. Stimuli are not in the sums, and a script's run has no brief checkpoints.

- The expected sums go into a second set of queues, so a save leaves the run's own input alone. A load adds the differences there too, so the engine never sees a sum with the wrong sign.
- Each neuron's checksum of its sums turns any disagreement between writer and reader into an error.
- A tile with a sum beyond half of the plain grid's limit is stored as before.
- Whole checkpoints keep their sums, since the weights dwarf them. So branches and scripts are unchanged. But a branch makes its origin's brief checkpoint whole in a network that has other gains, so that step draws the origin's synapses again.

## Results

`areas.py 16 --scale 0.08 --learning` has 160,000 neurons, about as many as one of the 64 machines. It ran for 600 ms with ten brief checkpoints, on a quiet EPYC with 32 cores, in three turns with new seeds. The records were equal.

| | 0.8.2 | Now |
| --- | --- | --- |
| A brief checkpoint, MB | 210, 210, 214 | 17.1, 17.1, 17.1 |
| The pauses for nine saves, ms | 773, 590, 656 | 715, 652, 740 |
| Saving by the run's own estimate, ms | 625, 515, 552 | 820, 741, 883 |
| Peak memory, GB | 16.9 | 17.1 to 17.2 |

`cortex_62k_stdp` went from 30 to 54 MB, depending on the seed, to 7.2 MB.

So the copy takes 1.2 s on the slowest path, where it took 15. On one machine with a fast disk nothing is gained, and a save costs about 10 intervals. **The share of saving on real machines was not measured again.**
By calculation, the pause is 0.3 s on 8 cores, and each process also receives all spikes in flight, which are 3 MB at the target's size.

The second queues can be as large as the first. With 3,000 neurons at 450 Hz, 2,000 learning synapses each and delays up to 100 ms, the peak rose from 603 MB in 0.9.0 to 917 MB (one run each). `plan` counts them.

## What failed

- The first writer made a list of each neuron's sums, which reads a tile across its rows, a power of two apart. That took more time than passing the spikes. It now compares whole rows.
- With new queues for each save, fresh pages were among the largest items of the profile. So the queues are kept.
- The random models found that an item has no traces if a type learns but no projection uses it.

## What is left

- A tile's expected sums could come straight from its own block's rows. Only the pool needs the second queues.
- `plan` and `rehearse` counted a brief checkpoint with plain sums. That is [mended](planning-brief-checkpoints.md).

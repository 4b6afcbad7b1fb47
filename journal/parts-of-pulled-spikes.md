# Working ahead of the last frame, with blocks

## The problem

On 64 virtual machines, 0.10.0's mean machine took 21 ms from having all spikes to sending, and with perfect shares the slowest would still have taken 38. Meanwhile the median
machine was idle for 60% of the time.

[The exchange beside the computing](background-exchange.md) delivers spikes as they come. But that held only for the library's own tables. Blocks pull their spikes as one sorted array, which was made
when the last frame had come. So the runs that are large enough to need early delivery had none, not even of a machine's own spikes.

A rehearsed rank of `areas.py 48 --learning` spends 29% of its time on the update, and the rest on rows, of which two thirds are early ones. Only the late rows and the stimuli's draws filled the wait.
Four fifths of the update are not neurons, but the adding of queues and kept rows.

## The options

| Option | What it takes off the path | Cost to a machine that never waits | Result |
| --- | --- | --- | --- |
| Local synapses with delays of two intervals get late rows | 26% of the deliveries | A second visit to each row | Tried as two synapse types, and not built. On 16 real machines the median one sent after 8.4 ms in place of 10.3, but the last one after 16.3 in place of 16.8, and all computing grew by 3 to 9%. |
| **Read the spikes that have come** | The early rows of all but the last frames | None | Built |
| **Add up the next update's input** | Most of the update | None | Built |
| Direct routing, so that only one machine's spikes come last | Up to a quarter of the early rows | More messages | A tie on 16 machines: factors of 16.6 and 14.6, against 17.8 and 14.5. Not timed on 64. |

## The design

- **Parts.** With `pulls_in_parts`, `pull` gives what has come as a sorted array of its own. A part is made only when a worker has nothing else to do, and only if it has a tenth of the last exchange's
  spikes. There are at most eight. A source's spikes all come from one process, so no row and no trace is in two parts.
- **Passes.** Each new part begins a pass over the early pieces. A piece counts the parts that were claimed for it, and whoever claims it reads all that it lacks. So when the last frame comes in the middle of a
  pass, the remaining pieces are visited once. No worker waits for another between passes.
- **The next input.** By calculation, three quarters of what an update takes were sent two or more intervals earlier. With time left, workers add each tile's full chunks and due kept rows to a block of sums, once
  an exchange. Those blocks go through memory, so this needs 1.5 deliveries for each sum, which is about 5,000 synapses a neuron. They take 240 bytes a neuron for each plane, and the plan counts them.
- **The order in a wait** is late rows, draws, early rows, and then the next input. Frames are relayed between any two pieces or tiles, and after four pieces of an early part.

Models with drawn synapses still pull all spikes at once, and tiles with rings add nothing ahead.

`Pull.GivesInPartsWhatHasComeWhilePeersAreLate` forces the order of the frames. `Blocks.EqualTheReferenceWhereAProcessWorksAheadOfTheLastFrame` failed when a piece read a part twice, and when the sums that were added ahead were dropped.

## What each change gains

The table has the median ms from a waiting machine's last frame to its next sending. All records and digests of weights were equal.

| | 0.11.0 | Parts | And the next input |
| --- | ---: | ---: | ---: |
| Four loopback machines of one busy Xeon core, of which one has a double share; `areas.py 4 --scale 0.1 --learning`; two turns | 7.2, 7.4 | 4.4, 4.8 | 2.4, 2.2 |
| The first of 16 real machines of 8 cores, `areas.py 12 --learning`; two turns | 10.0, 9.5 | 5.5, 5.4 | Not run |

On the 16 machines, without saving, the real-time factor fell from 21.2 and 19.8 to 17.8 and 14.5. Up to 0.6 of that is [the faster first reading of the vitals](cost-of-0.11.0.md), and the machines drifted by a fifth
between runs. The mean machine's deliveries took 9.1 and 8.8 s before, and 9.2 and 8.9 s after, so the further passes cost about 1%.

The loopback machines have next to no latency, and whole runs there showed nothing above the noise of a busy host. With equal shares, three turns gave factors of 9.6, 10.1 and 7.3 before, and 9.2, 7.0 and 7.9 after both changes.
With each machine stopped at random for 15% of the time, they gave 10.3, 11.4 and 12.9 before, and 10.1, 11.9 and 9.2 after.

## What stands in the way now

**The slowest machine's whole work.** In the two runs on 16 machines it computed for 17.7 and 15.1 s and waited for about one, where the mean machine computed for 12.6 and 12.2. Only shares help that.

**A stolen core still holds its machine up twice in an interval:** when all workers contribute, and at the end of the deliveries. Tiles and pieces are claimed, so the others do a robbed worker's share, and late rows fill the first wait.
But a busy worker nearly always holds a piece when it is robbed. A machine that lost 21% of its time to its host waited for its own workers for 13% of the run, and the mean machine does for 1%.
The next exchange's late rows could fill the second wait too. They read the neurons' histories, though, which the next interval begins by changing, so a robbed reader would hold that up instead. It was not built.

Spinning was left as it is. It takes about 8% of a real machine's cycles, and [shorter spins gained nothing](the-tail.md#machines-of-eight-cores).

# Slices on a slow network

## The problem

[Slices](weights-in-slices.md) were each stored every 100 s, whatever that cost. On 8 real machines of 8 cores, with 8.7 GB of weights each, that failed in three ways.
Their network gave about 100 MB/s for more than a core, and their disks had 24 GB free.

| What was seen | Cause | Change |
| --- | --- | --- |
| A real-time factor of 57 to 71, where 0.5.1 had 19. One interval took 66 s. | The simulation waited for any save that took over 18 s, and the slices needed 87 MB/s. | It waits only after 270 s. The cycle is the longest that a recovery allows. |
| Copies ran at 25 to 45 MB/s, and the final save took 38 s. | Only 256 kB were under way, with a round trip of 2 ms. | 1 MB is under way. The final save takes no slices unless many are owed. |
| A disk was full after 5.5 minutes. | Each of up to 16 links was a checkpoint, with 230 MB of pending input that no replay reads, and a copy of that. Shares were uneven too. | Links have files of their own. Their width and the shares follow the free room. |

With links of 4 slices, a disk holds 72 slices twice, which is 2.25 times the weights. A chain that could not be completed is not begun, since it would only take the record's room.

## The cycle

| Rule | Verdict |
| --- | --- |
| 115 s of wall time, since a replay may be as slow as the simulation | It counts the waiting and the neurons, which a replay has not. |
| Slices take at most 4% of the time, by their measured cost | Built, and dropped. On the real machines it gave a cycle of 26 minutes, and even a small run stored too little. Two saves that met a pause would have set the cycle for long. |
| The longest whose recovery fits 120 s | **Chosen.** |

The 120 s hold 10 s for noticing the fault, the measured build, 30 s of unsaved steps, and the replay. The simulator takes a replay for 0.75 of its time of delivering.
The ratio was about 0.45 on real machines, and 0.7 to 0.9 for small areas.

It was first set to 0.6, and tried once on 10 areas of 5,000 neurons. Three local machines of one core had 0.92 GB of weights each, and disks in memory, on a busy Zen 5. After 7 minutes, a killed rank cost 97 s and a lost disk 102 s.
But the replay took 85 s of that, where 49 s were planned, so I raised the ratio. The run put saving at 4.2% of its time, of which 1.5 points were pauses. Its folders peaked at 2.66 times the weights.

On the network above, a lost disk still takes longer: a new one needs 87 s for its own share, and as long again for the copies that it is to hold.

## The recovery

A new disk got its share twice, as items for the replay and as files for the disk. Now the files that go home come first, and the replay of each link waits for its file.
All links and copies were also read before the replay began, which is 17 GB there. Now only their headers are, and the rest is read beside the replay. After any damage, the recovery begins again and reads all first.

That made an old bug likely enough for the fault simulation, which found it in 1 of 12,000 seeds. A process distrusted a damaged file by its name, also after it had been mended. The next lost disk then took the chain.

## The room of an eviction

A lost machine leaves two shares of every link without a copy. These were tried on 8 local machines with 40 or 100 MB of weights each, on disks of 2.75 times that.

| Where the new copies go | Verdict |
| --- | --- |
| To the far half of the list, in turn | Four disks get half of a machine's weights each, which does not fit. |
| To the disk that holds fewest files | A disk was full, since shares were uneven. |
| To the disk with most free room | A disk was full, since the replay keeps two links in scratch files meanwhile. |
| The same, but after the replay where both do not fit | **Chosen.** The fullest disk had 2.57 times the weights. That left too little for new slices, so the manual asks for 3.3 times. |

On disks of 3 times, a later link filled a disk, since it was 12% larger than its share of the weights. So the room of one slice is now held back.

## A chain that stops for lack of room

With 2.3 times the weights free, as the manual then asked, a run of 4,000 neurons × 4,400 synapses a machine stored 6 of 16 links. Then it said that it lacked 1 MB, and stored no more.
Each link also holds every neuron's state and history, there about 190 bytes, which made it 7.5% larger than its slices.

| Way | Verdict |
| --- | --- |
| A chain that has begun goes on with narrower links | Built, and dropped. More links hold that state more often, so the same run stopped at 1.66 times the weights. |
| Measure the first link, and begin no chain that would not fit | Not built. Links differ by 12%, so it would refuse chains that fit. |
| The manual counts the neurons' state, and the message asks for 8 slices more than the least | **Chosen.** The message comes again whenever the lack has doubled. |

Cheap whole checkpoints could also leave a single disk no room for the slices that must follow when they become dear. They are now taken only while that room stays.

## Replaying only the lost share, on all machines

This was probed, and not built. It has two halves.

**All machines replay the lost share.** Each of 63 would take 2,500 of its neurons, so its rows are as short as those of a rank of 4,032. `bench_rank_weights` timed both on 80 learning areas, with 2 workers of a busy Zen 5, once.

| Core-ns for each replayed delivery | Stages of 3 spikes a neuron | Of 12 |
| --- | ---: | ---: |
| A rank of 256 | 11.0 | 6.1 |
| A rank of 4,032 | 71.8 | 27.3 |

So 63 helpers are 10 to 14 times as fast as the one machine, and copies could be sent that much more rarely. But the helpers must fetch the old weights from the one disk that has them, and then send the new ones to the one machine that needs them.
On the network above, that is 87 s each way unless the two overlap, before the lost copies are made again.

**The survivors need not replay.** Without this half nothing is gained, since all replay at the same time anyway. But their weights are ahead of the last checkpoint, and a weight cannot be taken back to the bit.

| Way | Verdict |
| --- | --- |
| They keep the checkpoint's weights in memory | 8.7 GB more for each machine, on 16.5 GB. |
| They store slices on their own disk more often than they send them | The pause alone is about 0.55 s a gigabyte, since the workers write one file in turn. That is 4% at a cycle of 115 s. It needs a second chain, with its own rules of what to keep. |
| They stay where they are, and the lost neurons catch up from logged spikes | The cheapest while nothing fails. But a fault ends an interval anywhere, and every application would have to keep a usable state then. |

The second way is the one to build next for slow networks, since it would bring a killed rank back in under a minute. It does not shorten the loss of a disk without the first half.

## What is left

- An eviction deals all neurons out anew, so every machine sends and receives a whole share, link by link and not beside the replay. [A table of shards](shards.md) has since ended that.
- The pending input takes 9 bytes a sum, and its copy sets the period of the checkpoints on such a network.

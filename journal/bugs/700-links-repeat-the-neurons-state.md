# Bug 700: every link repeats the neurons' state, so slices need more than 2.3 times the weights

**Open.** **Found** by a model that audited the tests of 0.7.1. After the case `least_room_for_slices` had failed, its disks got 40 MB more, and the manual asked for 10 kB more for each neuron.

**How it shows.** With its first room, 2.3 times the weights and 8 MB, that case still fails. The run stores 0.55 of the 2 times that a chain needs, says that it lacks 36 MB, and stores no more slices. No saved step is lost.
The room that the manual states is enough for it.

**Cause.** Each of up to 16 links also holds every neuron's state and spike history, and each link is stored twice. We measured 50 bytes for a neuron in a link at 1 spike/s, and 95 at 35 spikes/s.
The number of processes does not matter. With 2 s of model time between links, it reached 170 bytes.

**What was done.** [Narrower links](../slices-on-a-slow-network.md#a-chain-that-stops-for-lack-of-room) had made it worse.
Then smaller links were built, and dropped. One byte stood for a neuron's variables, which no replay reads, and a link kept only the traces of its own slices' sources. The tests of replays and of stored chains passed with that.
Each disk size was tried once, in steps of 2 MB, on the test's model with 70 MB of weights:

| A link has | Smallest disk on which the chain fitted |
| --- | ---: |
| All of the state, as today | 176 MB |
| No variables of neurons | 170 MB |
| Nor the traces of other slices | 168 MB |

The test below has 170 MB, and so passed. But `least_room_for_slices` with its first room still said that it lacked 36 MB, after 0.68 of the 2 times.
So the change would have cost a new stored form of links, and left the bug. The spikes and the targets' history stay in each link, since the replay reads them.

A further cause is that `find_room` keeps 9 of 64 slices spare, which makes 2.28 times the weights before any other byte. Six are enough if each link waits for the save that frees an older one.
That was tried with a cycle of 384 ms, once for each budget in steps of 4 MB. The least that sufficed fell from 178 to 170 MB. But in that room the slices no longer keep up: in `Forms.KeepToTheRoomOfTheDisk` their mean age passed 200 s, and the run did not say that it lacks room.
A count of checkpoints cannot wait at all, and needs 174 MB. So this was dropped too. `plan` asks for 277 MB with that count.

**Test.** `a_whole_chain_fits_on_a_disk_of_little_more_than_twice_the_weights` in `tests/cli/disks/test_room_for_slices.py` runs on a disk of that size. It passes with the 10 kB, and is an expected failure without them.

# Bug 700: every link repeats the neurons' state, so slices need more than 2.3 times the weights

**Open.** **Found** by a model that audited the tests of 0.7.1. After the case `least_room_for_slices` had failed, its disks got 40 MB more, and the manual asked for 10 kB more for each neuron.

**How it shows.** With its first room, 2.3 times the weights and 8 MB, that case still fails. The run stores 0.55 of the 2 times that a chain needs, says that it lacks 36 MB, and stores no more slices. No saved step is lost.
The room that the manual states is enough for it.

**Cause.** Each of up to 16 links also holds every neuron's state and spike history, and each link is stored twice. We measured 50 bytes for a neuron in a link at 1 spike/s, and 95 at 35 spikes/s.
The number of processes does not matter. With 2 s of model time between links, it reached 170 bytes.

**What was done.** No fix was tried now. [Narrower links](../slices-on-a-slow-network.md#a-chain-that-stops-for-lack-of-room) had made it worse. Storing that state only once for a chain would change the stored format.

**Test.** `a_whole_chain_fits_on_a_disk_of_little_more_than_twice_the_weights` in `tests/cli/test_room_for_slices.py` runs on a disk of that size. It passes with the 10 kB, and is an expected failure without them.

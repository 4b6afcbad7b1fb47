# Bug 1200: a machine that loses large packets gets its healthy partner evicted

**Found** in the tests of 0.8.2 by a model that had not written the code.

**How it showed.** Six machines run with `--evict-after`, and the second loses all packets above 1,400 bytes, as behind a wrong MTU. The frames of spikes are smaller than that. The machine that holds its copies is evicted first, and then the bad one. With slices, both copies are then gone, and all exit with 3. No saved step is lost.

**Cause.** The launchers test the ends of a cut link with small messages. So they find only the link that the copies take, and its later end goes.

**Weighed at first.** If followers padded their test calls, they would count more cuts at the bad machine, unless that is the leader. Padding the leader's calls too would make the bad machine silent, which ends the test and so the padding. And any small message counts as an answer. So a right fix needs a large probe with an answer of its own, which must not make a slow link pass for a cut one.

That probe would also need connections of its own. A lost large packet blocks the launchers' TCP link, which carries the agreement on the eviction too.

**Fix.** Nobody needs to be evicted. The transport replaces a stuck connection once a new one has got through. If more than 1 KiB was stuck, the new one sends packets of 1 KiB for 30 s, each with `MSG_EOR`, so that the kernel joins none. A path that still loses large packets then stalls once more, for about a second.
The same mends a queue that is too short for the kernel's batches of packets, which is how the fix was found ([bug 2634](2634-a-healthy-machine-goes-for-a-dead-one.md)).

**Test.** `Links.CarryLongMessagesOnAPathThatLosesLargePackets`. It replaces the expected failure `Agreement.AMachineThatLosesLargePacketsGoesAndItsPartnerStays`, whose ranks reported a cut that no longer arises.

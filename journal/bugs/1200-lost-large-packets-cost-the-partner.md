# Bug 1200: a machine that loses large packets gets its healthy partner evicted

**Found** in the tests of 0.8.2 by a model that had not written the code. **Open.**

**How it shows.** Six machines run with `--evict-after`, and the second loses all packets above 1,400 bytes, as behind a wrong MTU. The frames of spikes are smaller than that. The machine that holds its copies is evicted first, and then the bad one. With slices, both copies are then gone, and all exit with 3. No saved step is lost.

**Cause.** The launchers test the ends of a cut link with small messages. So they find only the link that the copies take, and its later end goes.

**Fix.** Only weighed. If followers padded their test calls, they would count more cuts at the bad machine, unless that is the leader. Padding the leader's calls too would make the bad machine silent, which ends the test and so the padding. And any small message counts as an answer. So a right fix needs a large probe with an answer of its own, which must not make a slow link pass for a cut one.

That probe would also need connections of its own. A lost large packet blocks the launchers' TCP link, which carries the agreement on the eviction too.

**Test.** The expected failure is `Agreement.AMachineThatLosesLargePacketsGoesAndItsPartnerStays`.

# Bug 856: after an eviction, a lost rack takes the run

**Found by.** A model that had not written the code, checking records under faults.

**How it showed.** Four machines stood in two racks. One was evicted, and the run saved on. Then the other rack's disks were lost, and `resume` began at step 0.

**Cause.** `Ring` knew only the machines that were left. The other rack was more than half of those, and three machines made no third copy.

**The first fix,** in 0.8.1. The launcher names the evicted machines in `RunOptions::left_out`. The second file stayed where the shorter list put it, and the third went where no half of the full list held all three.
That left out runs with slices, which had no third file. It also failed once over a quarter was evicted, since the fixed second file then left no place for the third.

**Fix.** Only the full list counts, for [all files alike](../where-copies-lie.md#racks-first-and-then-room). Both copies may move, and a slice gets a third file where two cannot be apart.
A recovery moves a stored chain to such places before it simulates. A `resume` with a shorter list makes that the full list.

**Cost.** After four disks become three, each holds all whole checkpoints and the whole record. The rest follows from counting, since the disks outside a rack hold one file of every part between them:

| Case | What the count gives |
| --- | --- |
| Slices, one of four machines evicted | One disk is alone outside a rack, and holds the weights of all four, which take 4 × 1.15 times a machine's. The manual's 4.3 could not hold, and is now 5. The measured peak is 4.64, and was 3.36. |
| Slices, one of six or of eight | The stated 3.7 and 3.3 still hold. The peaks are 3.56 and 3.25, and were 3.06 and 2.90. |
| Of L machines, g neighbours evicted | L/2 − g disks hold L − g parts. That is over three each from g > L/4 on. With too little room the run stops, or stores no slices, and loses nothing. A `resume` with the shorter list evens the disks out. |
| All that are left stand in one half of the list | No placing outlasts that rack. Half of what is left counts then. |

**Tests.** `test_the_other_rack_may_still_be_lost`, the three `OutlastEachRackOfTheFullList*` of `lost_racks_test.cpp`, `PlacesOfCopies.OutlastEachRackOfTheFullListWhileAMajorityIsLeft` and `PlacesOfCopies.ShareOutTheSlicesOfTheMachineOppositeAnEvictedOne`.

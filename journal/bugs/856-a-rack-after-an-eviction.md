# Bug 856: after an eviction, a lost rack takes the run

**Found by.** A model that had not written the code, checking records under faults.

**How it showed.** Four machines stood in two racks. One was evicted, and the run saved on. Then the other rack's disks were lost, and `resume` began at step 0.

**Cause.** `Ring` knew only the machines that were left. The other rack was more than half of those, and three machines made no third copy.

**Fix.** The launcher names the evicted machines in `RunOptions::left_out`. The second file stays where the shorter list puts it, which keeps the disks even. The third goes where no half of the full list holds all three,
and stays down to three disks. The record's keepers and the judgement of stored files follow the same rule. Such a place exists while at most a quarter is evicted, which a test shows for all lists of up to 13.

**Cost.** After four disks become three, each holds all checkpoints and the whole record, in place of two thirds of the checkpoints. After several neighbours are evicted, a disk can hold more than one third copy.

**What is open.** Runs that store slices have no third copy. Two ways were weighed, and neither was built:

| Way | Why not |
| --- | --- |
| The second file goes by the full list | The neighbour of the evicted machine then holds three shares in place of two, which breaks the stated room at every eviction. Nor is it enough: with machine 5 of six gone, machine 2 may share a rack with 0 and 1, or with 3 and 4. |
| A third file for the parts that need it | It is right, but mending, moving and the count of room all take a link's part for a pair of files. |

A `resume` with a shorter list makes that the full list.

**Tests.** `test_the_other_rack_may_still_be_lost`, `PlacesOfCopies.OutlastEachRackOfTheFullListWhileAQuarterIsLeftOut`, and `SavedSteps.OutlastEachRackOfTheFullListAfterAnEviction`, whose case `slices` is the expected failure.

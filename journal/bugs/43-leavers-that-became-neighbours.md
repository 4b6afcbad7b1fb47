# Bug 43: two leavers that were no neighbours lost the saved steps

**Found by.** A model that tested the running cluster of 0.4.0 independently.

**How it showed.** Of five hosts, the third was evicted. A resume without the second and fourth, which the manual
allows, recomputed from the start.

**Cause.** Copies go to the next machine that takes part, so an eviction makes new neighbours.

**Fix.** Sending copies only to neighbours in the list cannot work: a machine may have lost both, and the record's
keepers change too. So the marks name the pairs that an eviction has joined. If the saved checkpoint lacks only parts of
such pairs, and neither machine takes part, the resume is refused with status 2 and nothing is recomputed. The marks
stay as they are, so a second try is refused too. Any other loss is recomputed as before. If both machines are gone for
good, the run must be started anew, which takes as long as recomputing.

**Test.** `test_machines_that_an_eviction_made_neighbours_cannot_both_leave` in `tests/cli/evictions/test_evictions.py`;
`Faults.TwoMachinesThatAnEvictionMadeNeighboursCannotBothLeave` and `AnyOtherLossAfterAnEvictionIsRecomputed` in
`tests/checkpoint/fault_test.cpp`.

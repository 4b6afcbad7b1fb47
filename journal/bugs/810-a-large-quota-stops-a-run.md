# Bug 810: a quota above the stated room stops a learning run

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** On one disk, with a quota of four times the weights, a run stopped once its record had grown, and so did each `resume`. No saved step was lost.

**Cause.** The run did not know of the quota, and stored whole checkpoints until the third did not fit. A brief one then needs a copy of its anchor while both whole ones are kept, which is just the room that is lacking.

**Fix.** A quota that the system tells of is part of the free room at every save, so whole checkpoints end in time.

Where the system tells no quota, as on NFS, the user gives it as [`--disk-budget`](../disk-budget.md), which counts in the same way. Without one, the run stops, loses nothing, and names that option.

**What failed.** Release 0.8.2 held [a margin of filler](../refused-writes.md#holding-the-room-to-go-on) instead. Other files could still take more than that, and it caused [bug 1309](1309-filler-stops-the-users-other-run.md).

**What no budget can mend.** A run that has saved two whole checkpoints needs the room of a third to go on, whatever it is told then. The older one would have to go before the copy is made, and for that time one damaged file would cost all saved steps.

**Tests.** `test_whole_checkpoints_leave_the_room_to_go_on_without_them`, whose second case was the expected failure, and `test_a_run_goes_on_in_a_budget_without_lasting_room_for_three_whole_checkpoints`.

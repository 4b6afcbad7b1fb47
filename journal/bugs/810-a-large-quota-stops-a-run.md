# Bug 810: a quota above the stated room stops a learning run

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** On one disk, with a quota of four times the weights, a run stopped once its record had grown, and so did each `resume`. No saved step was lost.

**Cause.** The run did not know of the quota, and stored whole checkpoints until the third did not fit. A brief one then needs a copy of its anchor while both whole ones are kept, which is just the room that is lacking.

**Fix.** A quota that the system tells of is part of the free room at every save, so whole checkpoints end in time.

**What is open.** It still happens where the system tells no quota, as on NFS. The older checkpoint would have to go before the copy is made, which leaves a single copy for that time. That was not built, nor were [the other ways](../refused-writes.md#whole-checkpoints-on-one-disk).

**Test.** `test_whole_checkpoints_leave_the_room_to_go_on_without_them`, whose second case is the expected failure.

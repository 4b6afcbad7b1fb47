# Bug 810: a quota above the stated room stops a learning run

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** On one disk, with a quota of four times the weights, a run stopped once its record had grown, and so did each `resume`. No saved step was lost.

**Cause.** The run did not know of the quota, and stored whole checkpoints until the third did not fit. A brief one then needs a copy of its anchor while both whole ones are kept, which is just the room that is lacking.

**Fix.** A quota that the system tells of is part of the free room at every save, so whole checkpoints end in time.

Where the system tells no quota, as on NFS, each whole checkpoint is saved only while [a margin is held](../refused-writes.md#holding-the-room-to-go-on) for the record's growth and a brief checkpoint. So when the record makes the next one fail, the copy still fits.

**What is open.** The run still stops if other files suddenly take more than that margin from a quota that is not told, so that three whole checkpoints no longer fit.
The older checkpoint would have to go before the copy is made, and for that time one damaged file would cost all saved steps. We prefer the stop. [The other ways](../refused-writes.md#whole-checkpoints-on-one-disk) were not built either.

**Tests.** `test_a_run_goes_on_when_its_record_takes_the_room_of_the_third_whole_checkpoint`, and `test_whole_checkpoints_leave_the_room_to_go_on_without_them`, whose second case is the expected failure.

# Bug 814: a learning branch cannot save in the stated room

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** On four disks of the stated size, a branch with slices stopped at its first own save, as did each `resume`. On one disk it finished, but stored no slices.

**Cause.** `FormChoice::choose` makes a branch's first own checkpoint whole, whatever the room, since the one before was saved under other parameters. It stays for a whole cycle of slices, beside that of the branch's first step.
By calculation, the peak is about 8 times the weights on four or more disks, and 6 times on fewer.

**Open.** No fix was built. By reading, a chain cannot simply build on the first checkpoint. `BranchItems` scales its weights and resets its traces only when it is loaded, and neither a replay nor `weights` does that.
A branch of the branch would also need the first origin's model. A mistake there gives wrong weights, which is worse than this stop.

**Test.** The expected failure `test_a_learning_branch_stores_slices_in_the_stated_room`.

# Bug 814: a learning branch cannot save in the stated room

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** On four disks of the stated size, a branch with slices stopped at its first own save, as did each `resume`. On one disk it finished, but stored no slices.

**Cause.** `FormChoice::choose` makes a branch's first own checkpoint whole, whatever the room, since the one before was saved under other parameters. It stays for a whole cycle of slices, beside that of the branch's first step.
By calculation, the peak is about 8 times the weights on four or more disks, and 6 times on fewer.

**Fix.** Where a disk tells that it lacks the room for that whole checkpoint beside a cycle of slices, the branch *lays* a chain first. After each of its first intervals it stores a link without a checkpoint, until it has all slices.
The last link comes with a brief checkpoint on an ordinary chain, so no format changes, and no reader or replay needs to know. The simulation waits for those links, and so does a stop. A kill amid them goes back to the first step, and the recovery removes them.

**What failed.** At first, no checkpoint came before the one that was due. If that was damaged, the branch fell back to its first step, kept the lost one's links, and had no room to save.
That can still happen, but only if the checkpoint of the last link is damaged and the run dies before the next.

**What we did not do.** A chain cannot simply build on the first checkpoint. `BranchItems` scales its weights and resets its traces only when it is loaded, and neither a replay nor `weights` does that. A branch of the branch would also need the first origin's model.
Laying a chain in every branch that stores slices would be simpler, and would need no word on the room. But it changes what all such branches store, and there was no time for others to test that.

**The rest.** Under a quota that was not told, or with fewer than about ten intervals before the first save, 0.8.2 still needed more than its manual stated. Now [`plan --branch`](../disk-budget.md) states the room, and counts that whole checkpoint.
So the number is enough whether or not the branch knows it. With a smaller `--disk-budget`, the branch lays a chain.

**Tests.** `test_a_branch_stores_slices_in_the_planned_room`; `test_a_learning_branch_stores_slices_in_little_room`, whose last case was the expected failure; `test_a_chain_that_a_branch_has_laid_outlasts_faults_and_serves_a_further_branch` and `test_a_learning_branch_on_four_disks_saves_and_outlasts_one_in_the_stated_room`.

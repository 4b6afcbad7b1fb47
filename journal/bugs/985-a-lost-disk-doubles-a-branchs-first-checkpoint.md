# Bug 985: a lost disk doubles the room of a branch's first checkpoint

**Found by.** The model that worked on [bug 814](814-a-learning-branch-needs-more-room.md), sweeping the size of the quota.

**How it showed.** A branch with slices on four disks of the stated size lost one. The recovery stopped for lack of room. No saved step was lost. With 0.8.1, it stopped even with nine times the weights.

**Cause.** To give the first checkpoint its copies back, the recovery stored all of it anew on all disks, and removed the old one only then. A run with whole checkpoints has that room, but one with slices does not.

**Fix.** If all files that are left lie where a save would put them, only the missing ones are copied. Nothing is removed.

**What is left.** If it lacks copies, and the list or the number of processes has changed, the checkpoint is still stored anew, and needs its room twice for that time.

**Tests.** `test_a_learning_branch_on_four_disks_saves_and_outlasts_one_in_the_stated_room`, and the expected failure `test_a_learning_branch_outlasts_a_disk_with_more_processes_in_the_stated_room`.

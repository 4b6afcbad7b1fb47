# Bug 985: a lost disk doubles the room of a branch's first checkpoint

**Found by.** The model that worked on [bug 814](814-a-learning-branch-needs-more-room.md), sweeping the size of the quota.

**How it showed.** A branch with slices on four disks of the stated size lost one. The recovery stopped for lack of room. No saved step was lost. With 0.8.1, it stopped even with nine times the weights.

**Cause.** To give the first checkpoint its copies back, the recovery stored all of it anew on all disks, and removed the old one only then. A run with whole checkpoints has that room, but one with slices does not.

**Fix.** Only the missing files are copied, and nothing is removed. At first that held only if all files that were left lay where a save would put them.
Now the checkpoint stays in its layout after a change of the list or of the processes too: each part keeps its files, and gets as few more as it needs, on the disks that have fewest.
It is still stored anew if a disk refuses a file, or if a part would need more than four.

**Tests.** `test_a_learning_branch_on_four_disks_saves_and_outlasts_one_in_the_stated_room` and `test_a_learning_branch_outlasts_a_disk_with_more_processes_in_the_stated_room`.

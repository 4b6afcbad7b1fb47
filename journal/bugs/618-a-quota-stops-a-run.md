# Bug 618: a quota stops a run that a small disk would not

**Found** by a model that had not written the code, testing the program against the manuals of the system calls.

**How it showed.** Under a user's quota of 1.5 times its weights, a learning run stopped with "Disk quota exceeded" at its second save, and so did each `resume`. No saved step was lost.

**Cause.** The run asked `statvfs` for its room, which knows nothing of a user's quota. A failed save taught it nothing.

**Fix.** `quotactl` does not reach a network file system. So there are two other ways, since neither is enough alone.

- At the start of an epoch, each disk's leader reserves what the run will store, with `fallocate` on a file without a name. If a quota ends that, the run counts its own files against the room that it got.
  This fills the quota for a moment, but only one that the run would have filled anyway. It takes at most half of the disk's free room, and 2 s. Some file systems cannot reserve, and other jobs may use the quota up later.
- So a save of weights that meets the quota ends only the epoch. The next one reserves three times as much. If that tells nothing, or a second save fails, it stores no more weights.
  By itself, this would come too late for the case above: the first whole checkpoint fits, and every later one needs either as much again, or that one's copy.

**What is open.** That case still stops on a single disk that cannot reserve, which the expected failure `test_a_run_goes_on_if_its_quota_shows_only_after_a_whole_checkpoint` shows.
To go on, the run would have to rest on an anchor without a copy. A raised quota counts only from the next `resume`, since reserving beside the run's own writes could fail them.
The tests mock the quota. None has run on a real one.

**Tests.** `test_a_run_goes_on_without_the_slices_that_its_quota_has_no_room_for` and `test_a_run_begins_no_slices_that_its_quota_could_not_complete`.

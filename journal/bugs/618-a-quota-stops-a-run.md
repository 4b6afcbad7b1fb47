# Bug 618: a quota stops a run that a small disk would not

**Found** by a model that had not written the code, testing the program against the manuals of the system calls.

**How it showed.** Under a user's quota of 1.5 times its weights, a learning run stopped with "Disk quota exceeded" at its second save, and so did each `resume`. No saved step was lost.

**Cause.** The run asked `statvfs` for its room, which knows nothing of a user's quota. A failed save taught it nothing.

**Fix.** There are two ways, since neither is enough alone.

- The run asks for the user's and the group's quota with `quotactl_fd`, whenever it asks for a disk's free room. That needs Linux 5.14, and does not reach a network file system.
- A save of weights that meets a quota ends only the epoch, and the run stores no more weights until the next `resume`.
  By itself, this comes too late for the case above: the first whole checkpoint fits, and every later one needs either as much again, or that one's copy.

**What failed.** The first fix found the quota by reserving room with `fallocate`. That also works on some network file systems, but it [failed the user's other programs](813-probing-a-quota-stops-another-run.md).

**The rest.** Up to 0.8.1, that case still stopped on a single disk whose quota the system does not tell. To go on, the run would have had to rest on an anchor without a copy.
Now the first whole checkpoint is saved only while [the room of two more is held](../refused-writes.md#holding-the-room-to-go-on), so the refusal comes before anything rests on it.
That writes two more checkpoints' worth, once in a run: a first save of 120 MB took 0.86 s in place of 0.47 s, on a busy machine. A run under such a quota simulates the steps before its first save twice. A folder whose whole checkpoints 0.8.1 has saved under such a quota still needs more room to go on.
The tests mock the quota. A real one showed [bug 1061](1061-a-quota-refuses-a-rename.md).

**Tests.** `test_a_run_goes_on_without_the_slices_that_its_quota_has_no_room_for`, `test_a_run_begins_no_slices_that_its_quota_could_not_complete`,
`test_a_run_goes_on_if_its_quota_shows_only_after_a_whole_checkpoint` and `test_no_whole_checkpoint_is_saved_if_a_quota_has_no_room_to_go_on_from_it`.

**Since 0.9.0,** the second way and the held room are gone, with their tests. The user gives such a quota as [`--disk-budget`](../disk-budget.md).

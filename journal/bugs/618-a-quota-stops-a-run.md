# Bug 618: a quota stops a run that a small disk would not

**Found** by a model that had not written the code, testing the program against the manuals of the system calls. **It is open, and no fix was tried.**

**How it shows.** Under a user's quota of 1.5 times its weights, a learning run stops with "Disk quota exceeded" at its second save, and so does each `resume`. No saved step is lost.

**Cause.** The run asks `statvfs` for its room, which knows nothing of a user's quota. A failed save teaches it nothing.

**What might mend it.** `quotactl` does not reach a network file system. Trying `fallocate` would fill the quota for a moment, and so fail the user's other jobs. Best would be to give up a save whose slices do not fit,
and to take the bytes that were stored by then as the room.

**Test.** `test_a_run_goes_on_without_the_slices_that_its_quota_has_no_room_for` is an expected failure.

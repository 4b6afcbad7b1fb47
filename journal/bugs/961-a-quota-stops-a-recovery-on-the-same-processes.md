# Bug 961: a quota that is not told stops a recovery on the same processes

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it shows.** A run with slices on four machines loses a disk. Its successor has a quota below the stated room, which the system does not tell. Each plain `resume` exits with 3, but one with another `--processes` finishes. No saved step is lost. 0.8.0 stopped too.

**Cause.** It is a rest of bug 811. In `chain_mending.cpp`, only links of another number of ranks use `copy_where_room_is`. The others go through `transfer_parts`, which throws.

**Fix.** All copies of a recovery go one way. What a quota refuses goes to another disk, and the process replays that link through a scratch file, or through memory.
Room is [held](../refused-writes.md#holding-the-room-to-go-on) while the copies arrive, or else they would leave none for the next save. That adds an eighth to what the new disk writes, and one collective for each link.

**What failed.** With that alone, all of 39 cases went on where the system told no quota, but only 21 of 39 where it did. No room is held on a disk that is known to be tight, so the copies filled it.
The plan now sends the files that such a disk cannot take to one that has room for them. Then all 78 went on.

That version heeded no racks ([bug 1060](1060-a-tight-disk-put-both-copies-in-one-rack.md)). Now the run still stops if no other disks that are as safe have room, and so always on two disks.

**Tests.** `test_a_recovery_on_the_same_processes_goes_past_a_quota`. `SuccessorUnderAQuota` refuses each call in turn, and then loses another disk.

**Since 0.9.0,** a run goes past only the quotas that the system or [`--disk-budget`](../disk-budget.md) tells of. Any other refusal stops it, and loses nothing.

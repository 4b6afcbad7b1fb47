# Bug 811: moving slices to new machines ignores their quota

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** A learning run was resumed on more machines, whose quotas were below the stated room. It stopped, and so did each `resume`. On disks of that size it went on. No saved step was lost.

**Cause.** A recovery planned by the disks' free room. Only the saves after it knew of a quota.

**Fix.** `Disk::free_bytes` includes the quotas that the system tells of, so everything that plans by it heeds them.

Where the system tells none, as on NFS, a recovery now learns from the refused write. [The design](../refused-writes.md) has the three places that needed it, the costs, and what failed.

**What is left.** A link that only just fits can still stop the run at a later save. That is [bug 920](920-a-link-takes-the-last-room.md). All tests mock the quota.

**Tests.** `test_slices_stay_where_they_are_if_new_machines_have_too_small_a_quota` and `test_slices_move_past_the_one_machine_whose_quota_refuses_them`.
`SlicesUnderAQuota` refuses each call of a move in turn, crashes at each change of a name on the way back, and then loses a disk.

**Since 0.9.0,** a run goes past only the quotas that the system or [`--disk-budget`](../disk-budget.md) tells of. Any other refusal stops it, and loses nothing.

# Bug 811: moving slices to new machines ignores their quota

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** A learning run was resumed on more machines, whose quotas were below the stated room. It stopped, and so did each `resume`. On disks of that size it went on. No saved step was lost.

**Cause.** A recovery planned by the disks' free room. Only the saves after it knew of a quota.

**Fix.** `Disk::free_bytes` includes the quotas that the system tells of, so everything that plans by it heeds them.

**What is open.** It still happens where the system tells no quota, as on NFS. A recovery would have to take its moves back after a refused write. That was not tried.

**Test.** `test_slices_stay_where_they_are_if_new_machines_have_too_small_a_quota`, whose second case is the expected failure.

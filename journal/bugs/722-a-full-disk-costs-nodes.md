# Bug 722: a full shared disk cost a job healthy nodes

**Found** by a model that had not written the code, testing the fixes to batch jobs. It came with the fix of 606.

**How it showed.** A TCP job started on a disk with a few blocks left. Two to four of six nodes had soon "failed twice". A disk that hung during the rendezvous cost the node that came last.

**Cause.** Some ranks wrote their notes for the rendezvous in time, and gave up on the others. That counted against those nodes, although only the order of arrival told them apart.
Likewise, an error with status 1 that all ranks met at the start counted against the last node to tell of it.

**Fix.** A rank states `ended disk-full`, which counts against no node. Nor does an early failure of all ranks. The fact is taken from the system's words in the message:
errors are wrapped in several places and cross between processes as text, so a type would get lost.

A rank that waits at the rendezvous touches its own note once a second. If the disk hangs for all, so does that rank, and the time does not count. A node whose mount alone hangs is still left out.
A sign of life from the rank that hangs was not built, since it would have kept that node too.

**Tests.** `tests/cli/jobs/test_job_faults.py`: `a_node_that_comes_too_late_for_the_disks_last_blocks_stays`, `a_disk_that_hangs_for_all_costs_not_the_node_that_comes_last`.

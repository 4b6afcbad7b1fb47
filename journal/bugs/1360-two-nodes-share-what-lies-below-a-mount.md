# Bug 1360: two nodes that share what lies below a mount point can mark it

**Found by** the model that wrote [the rule](../shared-folder-of-a-job.md), and shown with a stand-in for Slurm.

**How it shows.** The mount point lies on another shared file system and can be written to, and two nodes lack the inner mount, among them the script's. The job ends with 0, and its run lies below the mount point.

**Cause.** Two nodes do share that folder, and nothing that they see tells them that another was meant.

**No fix yet.** Only a mark from the user for every job would end it. A folder that the user has marked, on a machine with the mount, does not help while two other nodes can make a mark of their own.

**Test.** `test_two_nodes_without_the_mount_mark_no_folder_that_only_they_share` in `tests/cli/test_job_mounts.py` is expected to fail.

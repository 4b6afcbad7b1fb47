# Bug 1360: two nodes that share what lies below a mount point can mark it

**Found by** the model that wrote [the rule](../shared-folder-of-a-job.md), and shown with a stand-in for Slurm.

**How it shows.** The mount point lies on another shared file system and can be written to, and two nodes lack the inner mount, among them the script's. The job ends with 0, and its run lies below the mount point.

**Cause.** Two nodes do share that folder, and nothing that they see tells them that another was meant.

**Fix.** The script marks a folder only if every node that can write to it sees the same one. Otherwise it asks the user. A majority would not do: two of three nodes without the mount look like one of three.

**Test.** `test_two_nodes_without_the_mount_mark_no_folder_that_only_they_share` in `tests/cli/jobs/test_job_mounts.py`.

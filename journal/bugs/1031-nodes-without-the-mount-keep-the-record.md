# Bug 1031: nodes without the shared mount could keep the only copies of a job's record

**Found by** a model that had not written the code, testing jobs of 0.8.1, as a lead. Another repeated it under Slurm.

**How it showed.** `job.sh` ran over MPI. Two nodes had lost the shared mount, and could write to its mount point. The job ended with 0, and `status` called the shared folder finished.
But `spikes` refused that folder, since the record lay below the two mount points, where a new mount hides it.

**Cause.** MPI allows a folder on each node's disk, so such a node counted as a disk of its own, and could be chosen to keep the record. Nothing told the ranks that `job.sh` expects one folder.

**Fix.** [The tasks enter only a folder that is marked as shared](../shared-folder-of-a-job.md).

**Test.** `test_a_job_that_ends_well_leaves_its_record_in_the_shared_folder` in `tests/cli/jobs/test_job_mounts.py`.

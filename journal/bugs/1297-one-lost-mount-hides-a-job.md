# Bug 1297: one lost mount of two hid a whole job

**Found by** a model that had not written the code, checking the promises of 0.8.2.

**How it showed.** The first of a TCP job's two nodes lacked the mount. `job.sh` left out the healthy node, and ended with 0. The shared folder said `failed` at step 0.

**Cause.** Each rank made the folder and waited there for the other, which looks like a cut link. Of two such nodes the script keeps the first.

**Fix.** [The tasks enter only a folder that is marked as shared](../shared-folder-of-a-job.md).

**Tests.** `tests/cli/jobs/test_job_mounts.py`, and for a script's job `test_the_tasks_must_share_the_folder_of_their_runs` in `tests/python/test_nest_slurm.py`.

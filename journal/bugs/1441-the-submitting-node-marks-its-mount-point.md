# Bug 1441: the node that had submitted a job marked the folder below its mount point

**Found by** a model that had not written the code, with a real Slurm of two nodes. No release had it.

**How it showed.** A job was submitted from its own first node, which then lost the mount. The job left out the healthy node and ended with 0, while the shared folder held no run.

**Cause.** The script took the submitting node's word for the folder. That node's name says nothing about its mounts when the job starts.

**Fix.** The exception is gone: [two nodes or the user](../shared-folder-of-a-job.md) make the mark. Without one, the script asks for it and exits with 2 before it starts a rank.
It used to leave the refusal to the ranks, and a job of two nodes of which one hung then waited for its time limit.

**Tests.** `test_no_run_begins_in_a_folder_that_only_one_node_sees_even_if_it_has_submitted_the_job` and `test_a_job_of_two_asks_for_the_mark_if_one_node_hangs` in `tests/cli/jobs/test_job_mounts.py`.

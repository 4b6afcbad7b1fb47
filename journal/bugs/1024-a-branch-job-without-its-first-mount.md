# Bug 1024: a branch's job was refused if its first node lacked the mount

**Found** in 0.8.1 by a model that had not written the code, in its test of Slurm jobs.

**How it showed.** The job failed with 2, and no node was left out.

**Cause.** The script chose between `run` and `branch` by what its own node saw, and took nothing for a model file.

**Fix.** If its node sees neither the start nor a branch, or does not answer within 10 s, it asks all nodes in a step of its own, and takes the first answer.

**Test.** `other_nodes_tell_a_branch_from_a_run_if_the_first_lacks_the_mount` in `tests/cli/jobs/test_job_script.py`.

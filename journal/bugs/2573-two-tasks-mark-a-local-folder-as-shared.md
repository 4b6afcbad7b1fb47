# Bug 2573: a node with two tasks and no mount marked its own disk as shared

**Found** by a model that tested 0.10.0.

**How it showed.** A job of one node with two tasks began at step 0 below the mount point, and exited with 0.

**Cause.** `srun` starts each task, and `mark_folder` counted their equal notes as several nodes.

**Fix.** It keeps a set of notes, each of which names its node.

**Test.** `the_tasks_of_one_node_do_not_prove_that_a_folder_is_shared` in `tests/cli/jobs/test_job_mounts.py`.

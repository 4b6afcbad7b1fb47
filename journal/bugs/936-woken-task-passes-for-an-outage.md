# Bug 936: a paused task that its starter woke passed for an outage

**Found** by the model that fixed [bug 890](890-one-nodes-refusal-ends-the-job.md), when `only_the_node_that_is_silent_at_the_start_is_left_out` failed once under MPI.

**How it showed.** A node that hung at the start was kept for one more attempt, "since Slurm's messages came late".

**Cause.** Open MPI's `mpirun` wakes a paused task before it ends it. If the task got as far as to state a wait, `job.sh` took that for a line which the network had held back.

**Fix.** Late waits raise no doubt if the task's `began` also came after the timeout.

**Test.** `a_task_that_begins_only_after_the_others_have_given_up_costs_its_node` in `tests/cli/jobs/test_job_script.py`.

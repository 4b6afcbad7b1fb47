# Bug 606: a node that could not execute the program ended the whole job

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** One node had lost the mount with `spikemux`. The job failed with 2, although it had a spare.

**Cause.** Slurm ends such a task with the errno, and the script took every 2 for a refusal. A true refusal by one node, which lacks the model file or the interface, ended the job too.

**Fix.** A task that exits without having stated `began`, while another has, costs its node. A failure before the ranks have met counts against its node if the others go on to wait for it. That takes two timeouts. Under MPI the rank holds back its abort for that, so a refusal by all ends with `srun` killing the tasks. See [the design](../facts-of-an-attempt.md).

**Test.** `tests/cli/jobs/test_job_faults.py`: `a_spare_replaces_the_node_that_cannot_execute_the_program`, `a_node_that_alone_cannot_read_the_model_is_left_out`, `what_all_nodes_refuse_is_not_tried_again`.

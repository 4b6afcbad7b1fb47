# Bug 890: one node without the model file made the job count as refused

**Found** in 0.8.0 by a model that had not written the code, and tested the library and jobs.

**How it showed.** Over TCP, the first node lost the mount with the model. In 2 of 4 jobs it was not left out, and the job failed with status 2.

**Cause.** `srun`'s word of the exit overtook the task's `ended refused`. `job.sh` took that for a crash, and ended the step before the others could give up on the node. So the only stated end was a refusal.

**Fix.** One task's exit no longer ends a step whose ranks have not met, and the cause is found only once all lines are in. See [the design](../facts-of-an-attempt.md#the-order-of-the-lines), which has the cost.

**Test.** `a_node_that_fails_faster_than_its_words_travel_is_left_out` in `tests/cli/jobs/test_job_faults.py` forces the order with real ranks.
`it_does_not_matter_when_srun_tells_of_an_exit` in `test_job_script.py` puts the exit at every place, for nine ways to end.

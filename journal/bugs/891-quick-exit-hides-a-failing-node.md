# Bug 891: a node whose rank exited at once was never left out

**Found** in 0.8.0 by a model that had not written the code, and tested the library and jobs.

**How it showed.** Over TCP, the first node's mount gave errors. In 7 of 9 jobs, ten attempts failed on it, although three healthy nodes were left.

**Cause.** `srun`'s word of the exit overtook even `began`. `job.sh` ended the step for a node that cannot start the program, and then spared the node, since `began` had come meanwhile.

**Fix.** That of [bug 890](890-one-nodes-refusal-ends-the-job.md). See [the design](../facts-of-an-attempt.md#the-order-of-the-lines).

**Test.** `a_node_that_fails_faster_than_its_words_travel_is_left_out` in `tests/cli/jobs/test_job_faults.py` forces the order with real ranks.
`it_does_not_matter_when_srun_tells_of_an_exit` in `test_job_script.py` puts the exit at every place, for nine ways to end.

# Bug 724: an outage of the whole network left a job with one node

**Found** by a model that had not written the code, testing the fixes to batch jobs.

**How it showed.** The fast network's switch was down for a little longer than the timeout. Three of four nodes stayed idle for the rest of the job.

**Cause.** `job.sh` left nodes out until none was missed, even if every node missed every other.

**Fix.** A cut counts against nodes only if two others reach each other. Those must be neighbours in the list, or include the first node, since MPI's roll call tries no other pairs for certain.
An outage that outlasts ten attempts ends the job, or requeues it, like a full disk.

A rule that a majority must remain was not built: it would give up a job whose few connected nodes can go on. Two nodes cannot tell an outage from one bad node, which a job must outlive.
So there the second goes once two attempts in a row have saved nothing. That costs such a job up to two more timeouts, and a longer outage still costs it a node.

**Tests.** `an_outage_of_the_whole_network_is_no_nodes_fault` in `tests/cli/jobs/test_job_faults.py`, and `a_node_is_left_out_only_if_others_fare_better` in `tests/cli/jobs/test_job_script.py`.
Under a real Slurm with a timeout of 10 s, outages of 7.5, 9 and 30 s cost no node, over TCP and PMIx.

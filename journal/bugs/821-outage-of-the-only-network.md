# Bug 821: an outage of a cluster's only network left one node

**Found** by a model that had not written the code, testing the record under faults.

**How it showed.** Three of four nodes "did not answer", and stayed idle.

**Cause.** Their facts travel on the network that was down, so the script heard only its own node in time.

**Fix.** Silence is [in doubt](../facts-of-an-attempt.md#what-counts-as-evidence) if it is that of all other nodes, or if a silent rank's lines arrive late. It then has to repeat. A job whose other nodes all hang, such as the second of two, loses one more timeout.

**Test.** `what_an_outage_may_explain_counts_only_twice_in_a_row` in `tests/cli/jobs/test_job_script.py`.

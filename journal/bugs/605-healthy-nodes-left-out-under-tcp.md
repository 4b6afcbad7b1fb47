# Bug 605: with one node cut off at the start of a TCP job, the healthy ones were left out

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** One node of six had no link on `ib0`. Every second attempt cost a healthy node.

**Cause.** The script knew three wordings of a timeout, and not this fourth. It then counted the first exit as a crash.

**Fix.** Ranks state whom they wait for, in one form in all phases. The node that most others miss goes. See [the design](../facts-of-an-attempt.md).

**Test.** `tests/cli/jobs/test_job_faults.py`: `only_the_node_that_is_cut_off_at_the_start_is_left_out`, `a_healthy_node_stays_although_most_are_silent`.

# Bug 604: one silent node at a continued job's start ended the job for good

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** The job failed with no second attempt and no requeue.

**Cause.** The ranks gave up with 3 before they entered the folder, which still said `stopped` from the last job. The script took the two for a stop on request.

**Fix.** Only a rank of this attempt can state a stop. See [the design](../facts-of-an-attempt.md).

**Test.** `tests/cli/jobs/test_job_faults.py`: `the_last_jobs_stop_is_not_taken_for_this_ones`.

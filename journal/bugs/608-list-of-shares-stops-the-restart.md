# Bug 608: with a list of `--shares`, a job could not go on without a node

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** The second attempt was refused, and the job went back into the queue.

**Cause.** The script repeated the user's `--shares` and `--processes` for fewer tasks.

**Fix.** On another number of tasks than the first attempt's, it gives that number, and `equal` for a list.

**Test.** `tests/cli/jobs/test_job_faults.py`: `options_for_all_tasks_do_not_keep_fewer_from_going_on`.

# Bug 1023: a request to stop was lost as an attempt began

**Found** in 0.8.1 by a model that had not written the code, in its test of Slurm jobs.

**How it showed.** After `scancel --batch --signal=USR1`, the run neither stopped nor was requeued.

**Cause.** The script passed the signal to `srun` once, which had no tasks yet. It repeated only a SIGTERM.

**Fix.** It repeats either signal when the ranks begin to simulate.

**Test.** `a_request_to_stop_that_comes_before_the_tasks_is_passed_on` in `tests/cli/jobs/test_job_script.py`.

# Bug 609: a branch's job did not get a thread for each core

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** Tasks of four cores ran with the origin's one thread. So did a continued run.

**Cause.** Only a new run takes its threads from the task's cores. `branch` and `resume` keep stored options, as they promise.

**Fix.** The script gives `--threads` and `--processes` before the user's options. A user's `--threads` must therefore be repeated with each `sbatch`.

**Test.** `tests/cli/jobs/test_job_faults.py`: `a_branch_and_a_continued_run_get_a_thread_for_each_core`.

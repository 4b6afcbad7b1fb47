# Bug 1020: a hung mount on the first node hung the job script

**Found** in 0.8.1 by a model that had not written the code, in its test of Slurm jobs.

**How it showed.** The ranks gave up, and the job then stayed idle, with no further attempt and no requeue.

**Cause.** The script called `status` without a time limit.

**Fix.** It waits 10 s for an answer, in the way that it already waited for its test of the disk. The ranks' facts tell it all that it needs.
If that test has just failed, it does not ask at all. With the limit alone, two attempts took longer than the finder's script waits.

**Test.** `a_job_goes_on_although_the_folder_hangs_for_its_script` in `tests/cli/jobs/test_job_script.py`.

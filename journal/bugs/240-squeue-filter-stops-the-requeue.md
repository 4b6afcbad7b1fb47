# Bug 240: `job.sh` did not requeue if `squeue` gave no row

**Found** by a model that tested the fixes of jobs.

**How it showed.** With `SQUEUE_PARTITION` of another partition in the profile, the chain of jobs ended at the first time limit, in silence. 0.4.0
did not have it.

**Cause.** Since bug 175 the script asks `squeue` whether the job was cancelled. `sbatch` passes on the default filters, and no answer counted as a
yes.

**Fix.** It asks without any `SQUEUE_*`, and five times within 15 s. With no answer even then it does not requeue, and says why.

**Test.** `tests/cli/jobs/test_job_script.py`: `a_requeue_depends_neither_on_the_users_squeue_nor_on_one_answer`.

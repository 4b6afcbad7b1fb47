# Bug 220: a job that an array element had submitted requeued its submitter

**Found** by a model that tested the fixes of jobs under Slurm.

**How it showed.** Such a job of `job.sh` ended at its first time limit, and an element that still ran was requeued in its place.

**Cause.** The fix of bug 175 named the job by `SLURM_ARRAY_*`, which a plain job inherits from its submitter.

**Fix.** The script takes the name from the row of `squeue` that has its `SLURM_JOB_ID`.

**Test.** `tests/cli/jobs/test_job_script.py`: `a_warned_job_requeues_only_itself`. Its stand-in for `squeue` now lists rows.

# Bug 218: `scancel --signal=TERM` requeued the job

**Found** by a model that tested the fixes of jobs under Slurm.

**How it showed.** After `scancel --full --signal=TERM`, or `--batch`, a job of `job.sh` started again.

**Cause.** The trap of bug 116's fix requeued any job that Slurm called running, as it does after such a signal.

**Fix.** After a SIGTERM, only the reason `TimeLimit` requeues. The script also asks its step to save and stop, since the signal may have been for it alone.

**Test.** `tests/cli/jobs/test_job_script.py`: `a_job_whose_script_is_told_to_end_saves_and_ends`.

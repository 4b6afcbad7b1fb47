# Bug 241: `scancel --full --signal=TERM` made `job.sh` requeue itself

**Found** by a model that tested the fixes of jobs.

**How it showed.** The job was pending again, and went on.

**Cause.** That of [bug 218](218-scancel-with-term-requeues.md), of which this is a second report.

**Fix.** That of bug 218.

**Test.** `tests/cli/jobs/test_job_script.py`: `a_job_whose_script_is_told_to_end_saves_and_ends`.

# Bug 888: a job whose first node could not read the folder was not requeued

**Found** in 0.8.0 by a model that had not written the code, and tested the library and jobs.

**How it showed.** The mount broke on the node that runs `job.sh`. The others went on saving, but the warning before the time limit ended the job as failed.

**Cause.** As in [bug 887](887-disk-outage-ends-a-job.md), the script learned of saves only from `spikemux status` on its own node.

**Fix.** The fact `saved` of bug 887 ends this one too. The tester's case passes on a real Slurm. The same node also failed a finished job, which is [bug 935](935-finished-job-fails.md).

**Test.** `a_warned_job_is_requeued_although_the_script_cannot_read_the_folder` in `tests/cli/jobs/test_job_faults.py`.

# Bug 1022: with Slurm's `WaitTime`, one node's refusal ended the job

**Found** in 0.8.1 by a model that had not written the code, in its test of the fix of bug 890.

**How it showed.** One node lacked the model file, and `WaitTime` was below `--timeout`. The job failed with 2.

**Cause.** `srun` killed the other tasks before they could give up on the first.

**Fix.** The script gives `--wait=0`.

**Test.** `slurms_wait_time_does_not_end_a_step_for_its_first_task` in `tests/cli/jobs/test_job_script.py` checks only the option. The finder's script ran the case on a real Slurm.

# Bug 49: a second MPI job was let into the local folders of a running one

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** With local disks, a second job of as many ranks, whose numbers fell on other nodes, wrote into the same folders until one job
failed. `status` showed the survivor as `failed`.

**Cause.** In the folder's lock a job was known only by its size, so a stranger with a free rank number passed for a member.

**Fix.** Under MPI, rank 0 draws a number for the job before any rank touches a folder. That costs one more collective at the start. Over TCP the
folder is the only way to meet, so the number comes from the variables that name Slurm's step or Open MPI's job; bug 114 has the rest.

**Test.** `tests/cli/jobs/test_tasks.py`: `a_second_job_is_kept_out_of_local_folders`, on two daemons of Open MPI.

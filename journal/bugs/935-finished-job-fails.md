# Bug 935: a finished job failed if its first node could not read the folder

**Found** in 0.8.0 by reading, by the model that found [bug 888](888-first-nodes-mount-stops-the-requeue.md). The test below confirmed it.

**How it showed.** `job.sh` started the finished run again and again, and then exited with status 3.

**Cause.** A starter may exit with 0 although nothing has run, so the script believed only `spikemux status` on its own node.

**Fix.** The run has also finished if every rank has stated so and the starter exits with 0. In any other case the script still asks the folder.

**Test.** `a_job_finishes_although_the_script_cannot_read_the_folder` in `tests/cli/jobs/test_job_faults.py`.

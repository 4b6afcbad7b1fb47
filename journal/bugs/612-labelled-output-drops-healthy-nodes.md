# Bug 612: with labelled output, `job.sh` dropped healthy nodes

**Found by.** A model that had not written the code, testing 0.7.1 against the manuals of the systems that it runs on.

**How it showed.** With `SLURM_LABELIO=1` and one hung node, the others were left out.

**Cause.** The script's patterns began at the start of a line, where `srun` then puts the task's number.

**Fix.** A fact counts wherever it stands in a line, and the script clears the variables that would send the tasks' output elsewhere. See [the design](../facts-of-an-attempt.md).

**Test.** `tests/cli/jobs/test_job_faults.py`: `labels_on_the_tasks_lines_change_nothing`.

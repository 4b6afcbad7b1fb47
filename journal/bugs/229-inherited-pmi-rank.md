# Bug 229: a step without MPI took an inherited `PMI_RANK` for its own

**Found** by a model that tested the fixes of jobs.

**How it showed.** A job for TCP that was submitted from a step with `--mpi=pmi2` aborted in `MPI_Init`.

**Cause.** The fix of bug 115 checked only whose the variables of PMIx are.

**Fix.** Those of PMI-2 are ignored too if `PMI_JOBID` names another step.

**Test.** `tests/cli/jobs/test_slurm.py`: `a_step_without_mpi_ignores_that_of_the_step_above`.

# Bug 115: a batch job waited for the ranks of the step that submitted it

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** After `sbatch` from the shell of `srun -n 4 --pty bash`, a plain `spikemux run` in the script took itself for rank 0 of 4, and
timed out.

**Cause.** `sbatch` passes on all of the step's variables, and a batch script has `SLURM_PROCID=0`.

**Fix.** No variable tells the two apart, `SLURM_NTASKS` included, if the sizes are equal. The title of the `slurmstepd` above the task does, and
where `/proc` hides it, the name `slurm_script` of the task. The same mistake stood in two more places. `python -m spikemux.nest` refused to run
wherever it inherited the variables, and now asks the program. And a step with `--mpi=none` took an inherited `PMIX_RANK` for its own;
`SLURM_MPI_TYPE` does not tell, but `PMIX_NAMESPACE` names the step.

**Test.** `tests/cli/jobs/test_slurm.py`: `a_batch_script_is_no_task_of_the_step_that_submitted_it`, `a_pynest_script_is_refused_only_as_one_of_many_tasks`
and `a_step_without_mpi_ignores_that_of_the_step_above`.

# Bug 145: `mpirun -n 1` was no rank

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** `run` ignored `OMP_NUM_THREADS`, and `resume` started the earlier number of processes.

**Cause.** Every single task became a launcher, which the manual says only of `srun`.

**Fix.** A single task of `mpirun` is a rank, unless it is asked for more `--processes`. It starts MPI only on request, since a task can do so only
once, and a script may simulate many times.

**Test.** `tests/cli/jobs/test_tasks.py`: `a_single_task_of_mpirun_is_a_rank`.

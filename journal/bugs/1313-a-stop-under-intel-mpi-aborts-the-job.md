# Bug 1313: under Intel MPI, a stop by a signal aborted the job

**Found by** a model that had not written the code, trying 0.8.2 with Intel's `mpiexec.hydra`.

**How it showed.** The run saved. Two seconds later the script around it was killed, such as one that copies the folder away.

**Cause.** A task in a container has the starter abort the job, to get its exit status through. A task took itself to be in one if no ancestor had the option `--control-port`. Intel's proxy has none.

**Fix.** It asks the kernel. `SO_PEERCRED` on the socket to the proxy gives the process id 0 only if the proxy is outside the task's namespace.

**Test.** `test_a_stop_aborts_no_job_of_a_starter_in_the_tasks_own_container` in `tests/cli/jobs/test_tasks.py`. The tests of contained tasks run MPICH's real proxy.

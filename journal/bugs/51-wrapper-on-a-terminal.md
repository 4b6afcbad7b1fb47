# Bug 51: a wrapper under `srun --pty` split the job

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** Under `srun -n 3 --pty wrapper.sh`, task 0 simulated alone and `srun` exited with 0. With PMIx the others hung in `MPI_Init`.

**Cause.** Every process below a task on a terminal was taken for a command typed into a shell.

**Fix.** It is so only if an interactive shell lies between it and the task, which shows in that the shell ignores SIGTSTP. Process groups do not
tell: `timeout` makes one too. An interpreter's prompt that is itself one of several tasks, as in `srun -n 4 --pty python`, cannot be told from a
script, so the Python package says that it has one. Under another interpreter the run names the ranks that it waits for. A shell's inherited
`PMI_RANK` no longer makes a rank either.

**Test.** `tests/cli/jobs/test_slurm.py`: `a_wrapper_on_a_terminal_is_a_rank`, and `a_command_in_an_interactive_shell_is_no_rank` with real shells.

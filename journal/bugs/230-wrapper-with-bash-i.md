# Bug 230: a wrapper with `#!/bin/bash -i` split a job under `srun --pty`

**Found** by a model that tested the fixes of jobs.

**How it showed.** Task 0 simulated alone, and the others were refused.

**Cause.** The fix of bug 51 took every interactive shell for one that is typed into.

**Fix.** A shell whose command line has a script or a command is not.

**Test.** `tests/cli/jobs/test_slurm.py`: `a_wrapper_on_a_terminal_is_a_rank`, and `a_command_in_an_interactive_shell_is_no_rank` for options with values.

# Bug 291: a command typed into `busybox sh` was taken for a rank

**Found** by the model that fixed the cluster, from a lead of an earlier test.

**How it showed.** Under `srun -n 3 --pty busybox sh`, a typed command waited for ranks 1 and 2 until `--timeout`.

**Cause.** The word `sh` counted as the shell's script, so the shell seemed to be a wrapper that all tasks run.

**Fix.** The applet's name is passed over.

**Test.** `tests/cli/jobs/test_slurm.py`: `a_command_in_the_shell_of_busybox_is_no_rank`, with a stand-in. BusyBox 1.35 itself was tried before and after.

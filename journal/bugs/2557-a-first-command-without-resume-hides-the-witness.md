# Bug 2557: `run --resume` on empty disks begins at 0 if the first command lacked `--resume`

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The job ended with status 0, beside a witness that named a later step.

**Cause.** Only a first command with `--resume` kept its record under a key that a later one could compute.

**Fix.** [The pointer](../witness-pointers.md) is left by every start.

**Test.** `a_job_finds_a_run_whose_first_command_lacked_resume` in `tests/cli/witness/test_pointers.py`.

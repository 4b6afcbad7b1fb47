# Bug 2785: two branch jobs of one path share a record

**Found** by a model that tested the changes for 0.11.0 and had not written them. No release had it.

**How it showed.** Of two `branch --resume` jobs with one node-local path but other `--from-step`s, the second was refused with the first's step. With `--accept-lost-steps` it took the first's record.

**Cause.** The pointer's key left out the origin, since its step may change between repeats of a job (bug 2561).

**Fix.** The key is that of the command, and leaves out the step only if the command did. `run.json` stores whether it did.

**Test.** `branch_jobs_of_one_path_from_other_steps_have_their_own_records` in `tests/cli/witness/test_pointers.py`.

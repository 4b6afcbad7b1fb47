# Bug 1072: with `--export=NONE`, a branch's job without its first mount was still refused

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1024.

**How it showed.** The job failed with 2. So it did with `SLURM_LABELIO=1`.

**Cause.** The step that asks the nodes had no environment, and a label hid its answer.

**Fix.** It exports all, as the attempts do, and allows for a label.

**Test.** `other_nodes_tell_a_branch_from_a_run_if_the_first_lacks_the_mount` in `tests/cli/jobs/test_job_script.py`.

# Bug 1131: a branch in a shared folder still began at a backup's step

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1058](1058-printed-resume-branches-at-a-backups-step.md), and 0.8.1 has it too.

**How it showed.** As 1058, but `--out` was on a shared file system. The branch began at step 1,515 with status 0, though the second machine's origin was saved up to 5,160.

**Cause.** Only a member without a `run.json` counted as one that never had the `branch` command. The second machine found that of the first.

**Fix.** A resumed machine also counts so if the branch's folder has no machine file of its index. `resume` is then refused if its origin is saved further.
Counting every resumed machine was rejected: a branch that all have set up could not be resumed once its origin had gone on.

**Test.** `it_is_not_resumed_from_the_step_of_a_backup` (`../shared`) in `tests/cli/machines/test_forgotten_machines.py`.

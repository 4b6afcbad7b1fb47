# Bug 1058: the printed `resume` began a branch at a backup's step

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it showed.** One of the origin's two disks was an older backup. `branch` timed out there, and the `resume` that it printed was given on both machines. The branch began at the backup's step, with status 0.

**Cause.** The second machine never had the `branch` command, so it offered no step.

**Fix.** Since [1052](1052-printed-resume-of-a-branch-is-refused.md), such a member surveys its origin. If that is saved further, `resume` is refused, and says to give the `branch` command again on all machines.
The other members' steps are still compared only if the origin evicts. They have had their say, and an origin may save again between their choice and the survey.

**Test.** `it_is_not_resumed_from_the_step_of_a_backup` in `tests/cli/machines/test_forgotten_machines.py`.

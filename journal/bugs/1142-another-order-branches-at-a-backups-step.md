# Bug 1142: with the machines in another order, a shared branch begins at a backup's step

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1131](1131-a-shared-branch-begins-at-a-backups-step.md), and 0.8.1 has it too. **Open.**

**How it shows.** As 1131, but `resume` gets the two machines in the other order. The branch begins at step 1,515 with status 0, though the other machine's origin is saved up to 5,115. With `--out` on local disks, it is refused.

**Cause,** by reading. `survey_folder` tells that a machine had the `branch` command by the machine file of its index. The intact machine is now the first and finds the other's file, so `refusal_to_begin` ignores its later step.

**Fix.** Not tried.

**Test.** The expected failure is `nor_in_a_shared_folder_with_the_machines_in_another_order` in `tests/cli/test_forgotten_machines.py`.

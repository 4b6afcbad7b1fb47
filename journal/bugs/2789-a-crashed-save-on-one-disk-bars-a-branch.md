# Bug 2789: a crashed save on one disk bars a branch

**Found** by a model that tested the changes for 0.11.0 and had not written them. Release 0.10.0 has it too.

**How it showed.** A run with a witness and one disk was killed between the witness's save and the mark. `branch` said that the step lay on other disks, although it was in this folder.

**Cause.** The witness settled the step only where marks on several disks had left it in doubt (bug 2781).

**Fix.** A branch also takes the witness's step if the folder holds that whole checkpoint.

**Test.** `a_branch_takes_the_witnesss_step_that_its_only_disk_has_not_marked` in `tests/cli/branches/test_origins_of_machines.py`.

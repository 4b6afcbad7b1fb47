# Bug 369: on several hosts, a branch began before its origin's unsaved end

**Found by.** A model that tested folders and saves.

**How it showed.** The origin was extended without checkpoints, and one host had an older folder or had lost its report. `branch` exited with 0, from the earlier step.

**Cause.** A host that could not use its folder of the origin relied on the others, and told them nothing of what the folder had shown.

**Fix.** It brings its reason to the agreement, with the last step at which its folder saved or ended. If no host offers that step or a later one, all refuse.
The terms of such a refusal carry the highest revision, or a host with a higher one would ignore them and wait. That also covers damage on the only up-to-date disks.

**Test.** `test_an_old_folder_does_not_hide_that_the_origin_ended_without_a_checkpoint` in `tests/cli/branches/test_origins_of_machines.py`.

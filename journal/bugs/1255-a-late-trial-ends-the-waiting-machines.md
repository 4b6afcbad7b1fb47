# Bug 1255: a backup that was tried while the run went on ends the machines that wait

**Found** in 0.8.2's tests by a model that had not written the code. **Open.**

**How it shows.** A backup is tried elsewhere, later than the run's own last start or recovery. One machine then loses its disk, gets its part of that backup, and is resumed while the others wait.
They exit with status 3, and say that the run has gone on without them. It is alike if the backup is gathered in an empty run folder.
Once they are resumed, which may take two tries, the run goes on from its last saved step.

**Cause.** Epochs follow the clock, so the trial's is later than the run's, and a later epoch dismisses a machine that waits. Only a draft of the terms sets a trial aside, and a latecomer has no part in that; see also [1135](1135-a-trials-own-options-survive.md).

**Weighed, not tried.** A waiting machine could ignore the later epoch of a copy that has saved less. But that epoch is also how a replaced machine learns of its successor, and a mistake there takes saved steps back.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). A backup is tried by a branch, which gives it no later epoch. One that is resumed takes the witness over, so the waiting machines rightly leave.

**Test.** `a_backup_that_was_tried_by_a_branch_restores_a_disk_and_sets_no_option` in `tests/cli/witness/test_replaced_machines.py`.

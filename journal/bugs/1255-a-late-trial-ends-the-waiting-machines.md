# Bug 1255: a backup that was tried while the run went on ends the machines that wait

**Found** in 0.8.2's tests by a model that had not written the code. **Open.**

**How it shows.** A backup is tried elsewhere, later than the run's own last start or recovery. One machine then loses its disk, gets its part of that backup, and is resumed while the others wait.
They exit with status 3, and say that the run has gone on without them. It is alike if the backup is gathered in an empty run folder.
Once they are resumed, which may take two tries, the run goes on from its last saved step.

**Cause.** Epochs follow the clock, so the trial's is later than the run's, and a later epoch dismisses a machine that waits. Only a draft of the terms sets a trial aside, and a latecomer has no part in that; see also [1135](1135-a-trials-own-options-survive.md).

**Weighed, not tried.** A waiting machine could ignore the later epoch of a copy that has saved less. But that epoch is also how a replaced machine learns of its successor, and a mistake there takes saved steps back.

**Test.** `waiting_machines_stay_if_that_trial_is_younger_than_their_start` in `tests/cli/test_tried_backups.py` is a strict expected failure.

# Bug 1055: a restored machine kept the trial's `--timeout`

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [952](952-backup-tried-last-sets-the-options.md).

**How it showed.** One disk was restored from a backup that had been tried with `--timeout 3`. The run healed, but a pause of 4.5 s then ended it, though its own timeout was 15 s.

**Cause.** Only the common options came from the terms. A machine took its own ones from its folder, even if that had been set aside as a trial.

**Fix.** Such a machine takes all options from the terms, as one with an empty folder does. Options that it alone had before the backup must be given again.

**What remains.** [A branch, a latecomer and gathered folders](1135-a-trials-own-options-survive.md).

**Test.** `a_restored_machine_drops_its_own_options_of_the_trial` in `tests/cli/test_tried_backups.py`.

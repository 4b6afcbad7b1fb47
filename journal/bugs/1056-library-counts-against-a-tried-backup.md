# Bug 1056: the library counts the disks against a tried backup's epoch

**Found** in 0.8.2's tests by a model that had not written the code. It is [952](952-backup-tried-last-sets-the-options.md) in the library, and 0.8.1 has it too. **It is open.**

**How it shows.** One disk of three is restored from a backup that was tried. If the trial's epoch is the higher one, `run()` demands a new secret, "since it has kept only 0 of its 3 disks".
With a new secret, it goes on from the right step.

**Cause.** Only the launchers set a trial aside. `settle_secrets` judges the standings as they are.

**Attempt.** Not tried. The rule of `set_aside_trials` would have to move to `base/rivals`, and the library's standings would have to be taken against the originals' epoch.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). `run()` asks for no new secret any more.

**Test.** `Replacement.OfARackNeedsNoWord` in `tests/simulation/sleepers`.

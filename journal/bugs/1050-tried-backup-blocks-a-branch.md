# Bug 1050: one disk from a tried backup blocked `branch`

**Found** in 0.8.2's tests by a model that had not written the code. It came with the fix of [860](860-evicted-machines-branch-from-their-old-step.md), and no release has it.

**How it showed.** A run with `--evict-after` stopped in order. One disk of three was restored from a backup whose trial had been killed. `branch` said that the folders of all three machines were missing, though `resume` went on.

**Cause.** The origin's folders were counted against the trial's epoch. Only `resume` set a trial aside, as [952](952-backup-tried-last-sets-the-options.md) describes.

**Fix.** `Gathering::refusal_to_begin` calls the same `set_aside_trials`.

**Test.** `a_killed_trial_does_not_block_a_branch` in `tests/cli/test_tried_backups.py`.

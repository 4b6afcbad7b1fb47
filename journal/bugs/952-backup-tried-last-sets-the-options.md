# Bug 952: one disk from a backup that was tried last sets all options

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. It is a rest of [858](858-tried-backup-ends-the-run-early.md), and 0.8.0 has it too.

**How it shows.** A backup is tried on spare machines after the run's last start. Later one disk of three is restored from it. `resume` asks for `--duration`, and then for a new secret, though two originals are intact.
It then takes the trial's other options without a word. With the trial's `--checkpoint-every never`, the run saves no more.

**Cause.** Epochs follow the times of starts, so the trial's is the newest. The terms preferred its options, and doubted only the duration. The disks that stay were counted against its epoch too.

**Fix.** It has two parts, both in `start/session/terms.cpp`.

- A folder counts as empty if it is a copy, has a later epoch than every original, has stored less than those have saved, and the others then need no new secret. So the run heals unasked, with its own options.
  That admits nothing new, since the same machines would go on with an empty folder in its place. The secrets that the copy knows stay used or barred.
- Otherwise `resume` names every option that differs, and asks for each. It does so if at most half of the disks have the newest options, and a folder of an older epoch has come further, or is an original beside a copy.
  The second case is new, and covers a trial that went further than the run.

The question comes after all other refusals: at first it hid that two histories of a script had parted.
Letting the majority's options win was rejected: two old disks would then undo the user's last command without a word. The format and the protocol are unchanged.

**What remains.** A tried folder that is moved, that was last used by 0.7.1, or whose trial saved further than the run, still costs a new secret. If the trial's own disk is moved in and has come further, its options count, since nothing tells it from the run beside two old disks.
If the restored machine comes while the others wait, its later epoch dismisses them, and they must be resumed.

**Tests.** `one_disk_from_a_backup_that_was_tried_last_sets_no_options` and the two after it, in `tests/cli/witness/test_replaced_machines.py`. As an expected failure, the first could never have passed: it looked for `never` in all options, and that is the default of `--evict-after`.
`one_disk_from_a_tried_backup_shortens_no_run` no longer expects a refusal.

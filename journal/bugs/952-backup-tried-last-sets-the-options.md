# Bug 952: one disk from a backup that was tried last sets all options

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. It is a rest of [858](858-tried-backup-ends-the-run-early.md), and 0.8.0 has it too.

**How it shows.** A backup is tried on spare machines after the run's last start. Later one disk of three is restored from it. `resume` asks for `--duration`, and then for a new secret, though two originals are intact.
It then takes the trial's other options without a word. With the trial's `--checkpoint-every never`, the run saves no more.

**Cause,** by reading. Epochs follow the times of starts, so the trial's is the newest. The terms prefer its options, and doubt only the duration. The disks that stay are counted against its epoch too.

**Open; no fix was tried.** The doubt should cover every option that differs.

**Test.** `one_disk_from_a_backup_that_was_tried_last_sets_no_options` in `tests/cli/test_replaced_machines.py` is the expected failure.

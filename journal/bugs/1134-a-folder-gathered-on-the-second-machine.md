# Bug 1134: a folder that was gathered on the second machine was not heard

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1051](1051-tried-backup-still-ends-the-run-early.md), and 0.8.1 has it too.

**How it showed.** Two disks of three were restored from a backup that had been tried with a short `--duration`, and the intact folder was copied into the second machine's. `resume` finished at the trial's end, with status 0.

**Cause.** Only the gathered folders of the newest member were compared, and of equal copies that is the first.

**Fix.** Those of every copy with the same epoch and options now count, so `resume` asks for the options that differ.

**Test.** `so_does_a_folder_that_is_gathered_in_either_of_them` in `tests/cli/test_tried_backups.py`.

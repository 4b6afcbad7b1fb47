# Bug 858: one disk from a tried backup ended the whole run early

**Found** in 0.8.0 by a model that had not written the code, and checked records under faults.

**How it showed.** A backup was tried with a short `resume --duration`. Later one disk of three was restored from it. A plain `resume` finished at step 24,690 of 200,000, with status 0.

**Cause.** The options with the highest revision counted, but revisions only order the commands of one history. The fix of 649 then turned the refusal into a finish.

**Fix.** The revision that ran in the newest epoch counts. If a single folder has it, and one of an older epoch has come further, `resume` names both durations and asks for `--duration`.
Ranking by steps alone was rejected: after a crash the first disk's record is often ahead, so an old `run.json` on it would have won. A backup that was tried last, and further than the run, still counts as the user's latest command. Nothing tells it from two old disks.
[Bug 952](952-backup-tried-last-sets-the-options.md) has since extended this to all options, and ended the question for most copies.

**Test.** `one_disk_from_a_tried_backup_shortens_no_run` in `tests/cli/folders/test_copied_folders.py`.

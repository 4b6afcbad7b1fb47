# Bug 1252: a refused duration stayed on a new disk with a gathered folder

**Found** in 0.8.2's tests by a model that had not written the code. With `run --resume` it came with the fix of [1176](1176-a-new-disk-keeps-a-gathered-folders-options.md). **Fixed.**

**How it showed.** A machine's old folder was copied into its empty run folder. `resume` with too short a `--duration` was refused. The next plain `resume` ended at the last saved step with status 0.

**Cause.** A new disk can tell which gathered folders are of its run only after the terms. That intake was written as if it came on entry, before anything is surveyed or agreed.
This is also the cause of [1250](1250-a-late-new-disk-keeps-a-trials-options.md) and [1251](1251-a-shared-new-disk-takes-nothing-in.md).
Here, a refusal took the files that had been taken in for the ranks' work, and so left the new `run.json`, which had the refused duration under the highest revision.

**Fix.** `Session::take_in_after_terms` is now the one step for every member whose folder gets its run from the terms. It takes files but no options, and notes which steps the folder then has.
A refusal that finds just those steps removes `run.json` and the machine's file again. The files that were taken in stay, as in a folder that has lost its `run.json`.
Removing them too was rejected, since a refusal should never delete saved steps.

**What remains.** As on any new disk, a command that is killed between the terms and its refusal leaves its options.

**Test.** `a_new_disk_with_a_gathered_folder_keeps_no_refused_duration` in `tests/cli/test_tried_backups.py`.

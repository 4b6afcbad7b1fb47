# Bug 1175: a gathered folder's steps were recomputed without a word

**Found** in 0.8.2's tests by a model that had not written the code, as a lead. It is a rest of [861](861-a-failed-read-takes-a-refreshed-backup-back.md).

**How it showed.** Two disks of three were restored from a backup that had been tried, and the intact folder was gathered into one of them. That alone lacks a third of its checkpoint.
With the options given, the run went on from the trial's step 600, and did not say that step 800 was lost. The record was right.

**Cause.** The recovery tells of a loss by the marks, and a mark of an earlier epoch than the folder's own is not taken in.

**Fix.** The machine that has the gathered folder now says so if the run starts before that folder's step.
Taking the mark in was weighed on paper, and left out: each later `resume` would bring it back after the loss had been accepted, and readers would go by it.

**What remains.** Of several processes or machines that share the folder, only the first to enter it knows the step. Under `mpirun`, the notice is missing unless that is the machine's first rank.

**Test.** `so_does_a_folder_that_is_gathered_in_either_of_them` in `tests/cli/test_tried_backups.py`.

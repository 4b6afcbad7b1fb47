# Bug 1135: a restored machine can still keep the trial's `--timeout`

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1055](1055-restored-machine-keeps-the-trials-timeout.md), and 0.8.1 has it too. **Open.**

**How it shows.** One disk is restored from a backup that was tried with `--timeout 3`. In a branch, that machine has this timeout, so a pause of 4.5 s ends it, though the origin's is 15 s. No step is lost.
The machine also keeps it if it joins others that wait, or if the intact folders are gathered into its own. The same goes for `--workers` and `--progress-timeout`.

**Cause.** A machine drops its own options only if its run folder was set aside when the terms were drafted. A branch takes them from the local origin, and a latecomer has no say in the terms.

**Attempt.** Judging a latecomer by the epoch in the terms took their options from ordinary copies too ([1130](1130-a-copied-folder-loses-its-own-options.md)), and was undone. The other two cases were not tried.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). A backup is tried by a branch, which leaves it as it was. One that is resumed becomes the run, so its options are rightly the run's.

**Test.** `a_backup_that_was_tried_by_a_branch_restores_a_disk_and_sets_no_option` in `tests/cli/witness/test_replaced_machines.py`.

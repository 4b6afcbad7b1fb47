# Bug 219: a backup from before a change of the list threw all others out

**Found** by a model that tested the fixes of the cluster.

**How it showed.** The list of hosts was respelled, and a machine rejoined from an older backup. The others exited with 3, for "a later command".

**Cause.** The count of ended commands (bug 20) began again at 0 with each list, so the backup's was the higher.

**Fix.** The count is the run's: a machine without a history for its list takes it from the `generation-N.json` that its folder has.

**Test.** `tests/cli/machines/test_members.py`: `a_backup_from_before_a_change_of_the_list_throws_nobody_out`.

# Bug 143: `status` gave wrong states

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster, and in the records of 0.4.0.

**How it showed.** It said `waiting` while an evicted machine was resumed in a shared folder, `running` below a saved step in a recovery,
and `stopped` after a resume that timed out.

**Cause.** It added up all live launchers. Survivors stayed `running` in a recovery, before they knew the last save. A command that never
starts leaves the last report in place.

**Fix.** Processes of an earlier generation are ignored (bug 106). A survivor is `waiting` until the recovery ends. A stop's report no
longer counts if the processes of a later command failed before they joined, unless that command was refused.

**Test.** `tests/cli/evictions/test_majorities.py`: `an_evicted_machine_that_reaches_nobody_does_not_show_in_a_shared_folder`.
`tests/cli/machines/test_slow_starts.py`: `a_resume_that_times_out_has_failed` and `survivors_wait_while_a_recovery_lasts`.

# Bug 400: a new first host that waited with the others' own options was dismissed

**Found** by a model that tested the fix of bug 359. No release has it.

**How it showed.** A new host 0 waited with `--duration` and a longer list, while the others began another epoch under the old one. They then came with the very same command. It exited with 3.

**Cause.** A machine without a run that was about to draft the terms was dismissed if it named any option.

**Fix.** It is dismissed only if an option differs from the newest manifest of those that are there. Otherwise it has nothing to take back.

**Test.** `a_new_first_machine_that_waits_with_the_others_options_is_not_dismissed` in `tests/cli/machines/test_changed_lists.py`.

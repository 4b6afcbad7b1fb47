# Bug 359: a new machine that waited with the longer list was dismissed

**Found** by a model that tested the fixes of bugs 287 and 324.

**How it showed.** A fourth machine waited while the three began another epoch under their old list. When they came with the new one, it exited with 3,
and they waited out `--timeout`.

**Cause.** Any command that was older than the others' epoch was taken for one that might take their options back.

**Fix.** Only the machine that drafts the terms imposes its options; those of any other are compared with them. So a machine without a run is dismissed only
when it is about to draft, and names an option [that the others do not have](400-waiting-new-first-host-is-dismissed.md). That is the very case of bug 287: an empty first host with a command from before the others' last epoch. Nothing
tells whether its options are still meant, so it says to give the command again, and the others wait for that.

**Test.** `test_a_new_machine_that_waits_for_the_longer_list_is_not_dismissed` in `tests/cli/machines/test_changed_lists.py`.

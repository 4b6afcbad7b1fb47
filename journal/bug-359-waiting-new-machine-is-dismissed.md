# Bug 359: a new machine that waited with the longer list was dismissed

**Found** by a model that tested the fixes of bugs 287 and 324. **Open for a command that names options of the run.**

**How it showed.** A fourth machine waited while the three began another epoch under their old list. When they came with the new one, it exited with 3,
and they waited out `--timeout`.

**Cause.** Any command that was older than the others' epoch was taken for one that might take their options back.

**Fix.** A machine that has no run and names no option has nothing to impose, and stays.

**What is open.** With an option, such as `--duration`, it looks like the empty machine of bug 287, and is still dismissed. Telling them apart takes
knowing that it was not in the epoch's list, which was not tried. Giving its command again helps.

**Test.** `test_a_new_machine_that_waits_for_the_longer_list_is_not_dismissed` in `tests/cli/test_changed_lists.py`, an expected failure with options.

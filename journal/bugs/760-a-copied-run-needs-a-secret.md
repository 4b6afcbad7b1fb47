# Bug 760: a run that was copied whole needed a new secret after a crash at its start

**Found** by the sweep of failed calls, which it made fail by chance. No release had it.

**How it showed.** All folders were copied and resumed. That command failed when only one disk had a new mark. The next was refused: "it has kept only 1 of its 3 disks".

**Cause.** A folder counted as a copy until it had a mark of its own. Beside a folder that is none, a copy counts for nothing, although these had joined the same epoch themselves.

**Fix.** A folder's standing has the last epoch that it has joined itself, and it is no copy in that one. `joined` alone would not do: a backup that was made between joining and marking has that too.

**Test.** `a_run_that_was_copied_whole_needs_none_after_a_crash_between_its_first_marks` in `tests/cli/witness/test_replaced_machines.py`.

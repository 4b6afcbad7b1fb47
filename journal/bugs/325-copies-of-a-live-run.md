# Bug 325: copies of a live run made a plain resume go on alone

**Found** by a model that tested the fix of bug 265.

**How it showed.** The other hosts' folders were copied into the first one's while the run went on. The next plain `resume` dropped the hosts and recomputed.

**Cause.** Only epochs were compared, and one can last for days.

**Fix.** A subfolder must also reach the last saved step, by its mark or its files. The mark alone can be a save behind after a crash.

**Test.** `test_copies_of_a_run_that_has_saved_since_are_left_over` in `tests/cli/test_leftover_folders.py`.

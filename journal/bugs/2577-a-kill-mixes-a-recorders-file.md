# Bug 2577: a kill left old and new events in one recorder's file

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** With `overwrite_files`, a file had 95 lines, where the old one had 63 and the new one 33.

**Cause.** The new text was appended, and then moved to the front.

**Fix.** The new text stays in memory until the call is final, while a nameless file reserves its room. The file is then emptied and written. A kill leaves the old text or a beginning of the new one, as with NEST.
A rename would be atomic, but would bring back [bug 672](672-open-file-keeps-the-old-trial.md): a script that keeps the file open would read the old trial.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_kill_while_a_file_is_overwritten_leaves_one_trial_in_it` and `a_disk_without_room_for_a_new_text_keeps_all_files`.

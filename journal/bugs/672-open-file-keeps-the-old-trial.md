# Bug 672: a script that kept a recorder's file open read the first trial again and again

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts. The fix of bug 535 had caused it.

**How it showed.** With `overwrite_files`, `seek(0)` and `read()` gave the same spikes after each `Simulate`.

**Cause.** A draft was renamed over the file, whereas NEST rewrites it.

**Fix.** The new text is appended to the old, and is cut off again if the call fails. When the call becomes final, it moves to the front. That writes it twice, and a SIGKILL in between leaves both texts in the file.
Copying a draft into the file was weighed, but could run out of room after the call had become final. Folders that take no new file are no longer a special case.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_file_that_the_script_keeps_open_shows_each_trial`.

# Bug 740: a SIGTERM while `Simulate` overwrote files left two trials in them

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts.

**How it showed.** It was found by reading. The test then showed a file with the old text and the new one behind it.

**Cause.** The new text lies behind the old until the call's end, and SIGTERM ended Python at once.

**Fix.** While a call overwrites files, SIGTERM waits for its end. That cannot help against SIGKILL, nor in a call from another thread than the main one, where Python sets no handlers.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_sigterm_while_files_are_overwritten_leaves_only_one_trial_in_them`.

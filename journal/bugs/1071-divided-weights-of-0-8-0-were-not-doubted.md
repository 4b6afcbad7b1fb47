# Bug 1071: a branch of 0.8.0 with bug 1014 was not doubted

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1014.

**How it showed.** It went on with weights of 5 in place of 100.

**Cause.** The fix took those branches for doubted already, without trying one. The older check passes over branches that are known to be a script's.

**Fix.** The new check judges the branches of 0.8.0 too.

**Test.** The folder `script-set-divided-080` in `tests/cli/releases/test_earlier_mistakes.py`.

# Bug 734: the manual's check failed a kept run that was extended

**Found by.** A model that had not written the code, testing the fixes of models.

**How it showed.** After `resume --duration`, `reference --changes` ended where the script had.

**Cause.** The fix of [bug 635](635-reference-of-an-extended-run.md) left runs with a log out.

**Fix.** Once such a run has been resumed, its `run.json` gives the duration too.

**Test.** `test_an_extended_kept_run_equals_the_reference_of_its_log` in `tests/cli/releases/test_earlier_mistakes.py`.

# Bug 223: a report that could not be examined ended every resume

**Found by.** A model that tested this release's fixes of folders.

**How it showed.** `stat` of one host's `report.json` failed, and that host exited with 1.

**Cause.** To put the report back after a refusal, the start asked whether it exists, by the call that throws.

**Fix.** It keeps the report only if it can read it. Two other such calls, for a model file and for `model/`, no longer throw.

**Test.** `test_a_report_that_cannot_be_examined_is_replaced` in `tests/cli/folders/test_identity.py`.

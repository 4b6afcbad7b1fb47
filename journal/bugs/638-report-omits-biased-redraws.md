# Bug 638: the report of a resumed run of 0.7.0 lacks `earlier_results`

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** `status` gave the reason, and `report.json` did not.

**Cause.** The report reads `run.json`, which never got that reason.

**Fix.** [One judgement](../one-judgement.md) stores every reason there.

**Test.** `test_biased_redraws_are_found_in_the_model_the_origin_and_the_log` in `tests/cli/releases/test_earlier_mistakes.py`.

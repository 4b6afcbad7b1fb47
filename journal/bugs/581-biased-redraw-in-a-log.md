# Bug 581: a kept run of 0.7.0 goes on with other values

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** A script had set a nested `redraw` after its first `Simulate`. The resumed run had other currents, and no warning.

**Cause.** Only `model.toml` was searched, and the expression was in the log.

**Fix.** [One judgement](../one-judgement.md) reads the log too. No digest covers it, and the logs of 0.7.0 and 0.7.1 are alike, so the release is taken from `report.json`. If that does not tell, the run is refused until it is accepted.

**Test.** `test_biased_redraws_are_found_in_the_model_the_origin_and_the_log` in `tests/cli/releases/test_earlier_mistakes.py`.

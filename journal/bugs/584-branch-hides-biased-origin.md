# Bug 584: a branch that 0.7.0 made hides its origin's biased draws

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** A branch that had replaced the biased `I_e` had no warning, although its first steps were wrong.

**Cause.** Only its own model was searched.

**Fix.** [One judgement](../one-judgement.md) also reads what the branch keeps of its origins, and the origin itself if it is there.

**Test.** `test_biased_redraws_are_found_in_the_model_the_origin_and_the_log` in `tests/cli/releases/test_earlier_mistakes.py`.

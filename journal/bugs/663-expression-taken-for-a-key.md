# Bug 663: the scan for deep keys took an expression for a key

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes of models.

**How it showed.** A run of 0.7.1 with `I_e = "600.5-0.1-0.1-..."`, of 70 terms, could be neither read nor resumed: "a key has too many parts".

**Cause.** The fix of bug 578 looked for chains of dotted words in the whole text, and guessed that no string has one. `1-0` is such a word.

**Fix.** The scan passes over comments and TOML's four kinds of string. Elsewhere a value has at most one dot, so it counts the dots since the last `=`, comma or line break.
To exempt only stored copies would have left a valid model file refused.

**Test.** `tests/cli/input/test_model_refusals.py`: `the_dots_of_a_text_or_a_comment_are_no_keys`. The test after it guards the refusal.

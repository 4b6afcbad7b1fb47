# Bug 1482: signs in a title were dropped

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** `delay (m/s)` was read as ms, `-weight` as the weight, and `[%]` in the comment of units as pA, also in 0.8.2.

**Cause.** Titles were compared without their punctuation, and `%` was no word.

**Fix.** The title of the weights or delays must be the name and then the unit in one piece. Only brackets, quotes and signs that join words may stand around them. `%` is a word.

**Test.** `DropsNoSignOfAWeightOrDelay` in `tests/model/edge_grammar_test.cpp`.

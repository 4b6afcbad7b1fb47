# Bug 729: beside a population with a high stream, an old position kept no values

**Found by.** A model that had not written the code, testing the fixes of models.

**How it showed.** With the streams 1000, 1 and 1001, moving the outer populations changed the middle one's values. Another order was refused with advice that would have changed values too.

**Cause.** A high stream does not tell where its population stood.

**Fix.** The refusal and the manual now say what holds. The rest is the open part of [bug 575](575-old-position-as-stream.md), which shows why no fix is possible.

**Test.** `test_an_old_position_behind_a_removed_population_is_refused` in `tests/cli/models/test_draws.py`.

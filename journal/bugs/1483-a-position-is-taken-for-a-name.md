# Bug 1483: a selection of weights was not the one that was asked for

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** With projections called `1` and `2`, `weight_means(projection=1)` gave the first. No release had this. Also, of a repeated `--sources` or `--neurons` only the last counted, while `--projection` adds up.

**Cause.** A word was taken for a name before a position, and all options with a text kept their last value.

**Fix.** A word that is one projection's name and another's position is refused. A zero before a position tells it from such a name, and Python always writes one. A repeated selection of neurons or of a population is refused.

**Test.** The last two tests of `tests/python/test_weight_summaries.py`.

# Bug 575: a population's old position as `stream` does not keep its values

**Found** in 0.7.1 by a model that had not written the code, in its test of models.

**How it showed.** The first of two populations was removed, and the second got `stream = 1`, as the manual advised. All of its random parameters changed.

**Cause.** A population without a stream of its own draws by its neurons' numbers in the whole model, and its position plays no part.

**Open.** The old values depend on the size of the removed population, which the edited file no longer holds. So no reading of `stream = 1` can give them.
Only drawing by position and place from the start would, and that changes the values of nearly every released model. Neither was built. The manual now says to give the stream from the start.

**Test.** `tests/cli/test_draws.py`: `a_population_keeps_its_values_with_its_old_position_as_its_stream`, an expected failure.

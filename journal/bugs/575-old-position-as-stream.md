# Bug 575: a population's old position as `stream` does not keep its values

**Found** in 0.7.1 by a model that had not written the code, in its test of models.

**How it showed.** The first of two populations was removed, and the second got `stream = 1`, as the manual advised. All of its random parameters changed.

**Cause.** A population without a stream of its own draws by its neurons' numbers in the whole model, and its position plays no part.

**Fix, for populations that move.** A stream up to the number of populations is an old position. The neurons are numbered in the order of these streams, and draw by those numbers. So populations keep their values if they
change places, or if a new one is put before them. Files without such streams keep their bits. The others have the quirk `redrawn_populations`.

**Left open in 0.8, if an earlier population is removed.** No fix is possible that keeps the released bits. Take two released models without streams, A and B, where A has 3 neurons in one and 50 in the other.
B gets other values in each. Remove A and give B `stream = 1`, and both become the same file, which can give only one of the two. Drawing by position and place from the start would work, but would change the values of nearly every released model.

So a gap in the old positions is refused, and the message says to put the population back. That also refuses `stream = 1` on a lone population, which 0.7.1 took as a wish for new values.
If two or more populations are removed, an old position can exceed the number that remain. It then cannot be told from a stream of the population's own, and gives new values.

The same holds if a population that came before has a high stream, since that does not tell where it stood. A tester showed this (729): with the streams 1000, 1 and 1001, swapping the outer two changes the middle one's values. The swapped file is a released model too, with those values.

**Tests.** `tests/cli/models/test_draws.py`: `a_moved_population_keeps_its_values_with_its_old_position_as_its_stream`, `an_old_position_behind_a_removed_population_is_refused`.

**Second reading.** A model that had not written the proof found no fault in it, and ran its premise on 0.7.1: B's potentials differ behind 3 and behind 50 neurons.
It shows that `stream = 1` alone cannot keep the values. A further key with the removed size could, but that would be a new feature. The silence after two removals is a choice, since higher streams must stay free for new values.

**Closed in 0.9.0.** A model can [draw by name](../draws-by-name.md), and then keeps all values through any edit of other sections. By position, a new run now also refuses:

- a stream above the number of populations and below 1000, which may be an old position after several removals;
- a stream that is the population's own position, if no population has moved or one before it has a high stream. That is what a user writes against a resizing, and it changes nothing.

An accepted stream below 1000 has one exact meaning: the values of the file that lists the populations in the order of their streams. A resizing changes that file's values too, and no file shows its earlier sizes.

**Tests.** `test_draws.py`: `a_stream_that_cannot_keep_a_populations_values_is_refused`, `a_population_that_draws_by_name_keeps_its_values_when_earlier_ones_are_removed`, `a_stored_run_with_refused_streams_goes_on`, and `test_draws_by_name.py`.

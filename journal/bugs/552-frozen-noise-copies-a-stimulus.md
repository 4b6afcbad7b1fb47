# Bug 552: frozen noise can be a copy of another stimulus

**Found by.** A model that had not written the code, testing the leads of 0.7.1.

**How it showed.** The manual's frozen noise, with `stream = 7`, repeated all 469 spikes of the model's eighth stimulus.

**Cause.** `draws.stream` and the sections' positions are the same numbers, and only repeated `stream` keys were refused.

**Fix.** A model is refused if `draws` name the position of a section that has no `stream` key, and both draw the same kind of numbers for the same neurons. That holds for stimuli, projections and positions. Separate numbers for `draws` would need no refusal, but would change every record that uses them. Stored runs keep the old meaning as a [quirk](../quirks.md).

**Test.** `test_frozen_noise_copies_no_stimulus_that_has_not_asked_for_it` in `tests/cli/models/test_draws.py`, and `Quirks.MatterToTheModelsThatTheyChange`.

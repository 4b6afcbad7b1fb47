# Bug 771: wider sums went on with a sum that an earlier release had saved after its overflow

**Found** as a lead, by reading, of the model that wrote the [wider sums](../range-of-the-sums.md). Another model reproduced it. It is in no release.

**How it showed.** A run of 0.7.1 was saved while a sum beyond its range was pending. That release stops when the sum arrives. Now `resume` and `branch` finished.

**Cause.** Such a sum may be rounded, but looked like an exact one of a wider grid.

**Fix.** A wider grid stores a sum of 0 before any that is beyond the plain grid's limit. Without it, such a sum stops the run as it did. That costs 9 bytes for each such neuron and window of steps.
A mark in `run.json` would have had to follow the checkpoint into branches. Runs with `sum_keys` were left out, which was [bug 910](910-overflowed-sum-of-another-grid.md).

**Test.** `tests/cli/models/test_input_limits.py`: `more_room_does_not_hide_that_an_earlier_release_saved_a_rounded_sum`.

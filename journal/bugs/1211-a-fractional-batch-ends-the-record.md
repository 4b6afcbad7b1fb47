# Bug 1211: a fractional `batch_size` ended the record after one batch

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too.

**How it showed.** `iter_spikes(batch_size=total / 7)` gave 900 of 6,298 spikes, in one batch that claimed to cover all steps.

**Cause.** The reader takes fewer rows than it wanted for the end, and can never read a fraction of a row.

**Fix.** `iter_spikes` rounds the size down to a whole number, and refuses NaN. No other reader takes a size from the user. It costs nothing.

**Test.** `tests/python/test_trains.py` reads batches of 30.5 spikes.

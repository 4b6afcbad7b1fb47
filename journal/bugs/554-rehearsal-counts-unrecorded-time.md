# Bug 554: `rehearse --rates-from` takes unrecorded time for silence

**Found by.** A model that had not written the code, testing the readers of results of 0.7.1.

**How it showed.** After a warm-up without a record, it took 5.3 Hz for 31.6 Hz.

**Cause.** It divided by the whole time and by the last number of recorded neurons.

**Fix.** The rates come through `Selection`, which knows what was recorded when.

**Test.** `test_a_rehearsal_takes_its_rates_from_the_time_that_was_recorded` in `tests/cli/results/test_readers_of_histories.py`.

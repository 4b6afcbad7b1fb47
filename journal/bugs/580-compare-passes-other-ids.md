# Bug 580: `compare` says "equal" for records whose ids all differ

**Found by.** A model that had not written the code, testing the readers of results of 0.7.1.

**How it showed.** Two runs with another `first_id` shared no line of `spikes`, and were equal.

**Cause.** It compared the neurons' inner numbers.

**Fix.** It compares ids. A test in `tests/python/test_ids.py` had demanded the old verdict, and now compares the digests.

**Test.** `test_compare_goes_by_the_ids_that_the_readers_give` in `tests/cli/results/test_readers_of_histories.py`.

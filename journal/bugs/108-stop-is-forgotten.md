# Bug 108: a stop was forgotten in an eviction or a restart

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster, and in a review of the causes.

**How it showed.** After a signal to a rank, the run simulated to its end.

**Cause.** The wish lived only in that rank.

**Fix.** It is in memory that the rank shares with its launcher, who hands it to every later rank. Ranks also note a stop that they have
agreed on with others.

**Test.** `tests/cli/saving/test_endings.py`: `a_stop_outlives_an_eviction` and `a_stop_outlives_the_rank_that_was_asked`.

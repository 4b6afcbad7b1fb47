# Bug 274: `--progress-timeout` ended the wait for a dead machine

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** With `--timeout` or `--evict-after` above `--progress-timeout`, all exited with 3 at the latter, and nobody was evicted.

**Cause.** The limit for a slow peer counted the whole wait, also while a rank was silent.

**Fix.** The time of an alarm no longer counts, up to `--timeout`. The three waits for a member that loads the model had the same mistake: before
the ranks start, under MPI, and at the folder's lock. They have no test of their own.

**Test.** `tests/cli/evictions/test_majorities.py`: `a_short_progress_timeout_does_not_cut_the_wait_for_an_eviction`.

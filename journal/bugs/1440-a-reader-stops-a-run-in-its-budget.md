# Bug 1440: `weights` stopped a live run in its planned budget

**Found by** a model that had not written the code. No release had it.

**How it showed.** A run with the budget from `plan` stopped with 3 at the next save after `weights` had started.

**Cause.** The first fix of [1311](1311-weights-of-a-live-run-fail-on-nfs.md) kept the checkpoint by hard links in the run's folder. The budget counted them, and a slow reader kept a fourth checkpoint there.

**Fix.** A reader writes nothing into the run's folder. It copies the checkpoint to `$TMPDIR` and closes the run's files before its first row. Leaving the links out of the count would have hidden room that a quota still counts.

**Test.** `test_a_slow_reader_takes_none_of_a_live_runs_room` in `tests/cli/results/test_slow_readers.py`.

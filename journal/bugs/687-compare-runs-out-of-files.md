# Bug 687: `compare` ran out of open files

**Found by.** A model that had not written the code, testing the fixes of the library and the readers.

**How it showed.** With 520 weight samplers and the usual soft limit of 1,024 files, it failed. No release has it.

**Cause.** Since the fix of [bug 553](553-compare-passes-other-samples.md) it reads all samplers side by side, each with its own open segment.

**Fix.** It raises the soft limit to the hard one, as a run does. Past that it still fails with the system's message.

**Test.** `test_compare_takes_more_samplers_than_the_usual_limit_of_open_files` in `tests/cli/results/test_readers_of_histories.py`.

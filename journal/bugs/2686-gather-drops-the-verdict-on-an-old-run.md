# Bug 2686: `gather` drops the verdict on an old run

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A doubtful branch of 0.8.2 was accepted and resumed on two of three machines, and its origins were removed. Gathered into the third machine's folder, it no longer showed `earlier_results`.

**Cause.** `gather` took only the revision and the options of a newer `run.json`.

**Fix.** It adds the other folder's reasons to its own, as a start does.

**Test.** `test_the_verdict_on_earlier_results_is_taken_in` in `tests/cli/folders/test_gather.py`.

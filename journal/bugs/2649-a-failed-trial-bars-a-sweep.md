# Bug 2649: a trial that failed barred a sweep from going on

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A sweep caught the error of a trial whose neurons diverged. The later job printed "failed" for all later trials too.

**Cause.** It took the next trial's folder for a new start of the unfinished one.

**Fix.** [No fault opens another folder](../scripts-after-any-fault.md#one-folder-for-each-trial). The later job goes on with the failed run, and meets the same error again.

**Test.** `tests/python/test_nest_trials.py`: `a_trial_that_fails_fails_again_in_a_later_job`.

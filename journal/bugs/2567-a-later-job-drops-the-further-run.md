# Bug 2567: a later job dropped the run that had got further

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** After a killed launcher, `run-2` was saved up to step 260,010. The later job went on from step 10,000 of `run-1`.

**Cause.** `run-2` stayed marked as a mere repetition until its call had returned.

**Fix.** [No fault opens another folder](../scripts-after-any-fault.md#one-folder-for-each-trial). The marks are gone.

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_goes_on_after_a_killed_program`.

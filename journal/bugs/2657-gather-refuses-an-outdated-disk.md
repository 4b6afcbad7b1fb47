# Bug 2657: `gather` refused a disk that had missed a script's job

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** It said that the run had "gone on in two ways", although `resume` took the same folder.

**Cause.** The rule of [bug 2401](2401-an-old-end-passes-for-another-history.md) was only in the start. Even there it held only once the later job had saved a later step.

**Fix.** `gather` and the start use one comparison. The log of an outdated folder counts up to its last `Simulate`, and never replaces the other's. When a script returns, that holds for each machine that has missed an epoch.

**Test.** `tests/python/test_nest_old_ends.py`: `gather_takes_it`. `tests/python/test_nest_taken_back.py`: `machines_that_have_missed_a_job_come_back`.

# Bug 2742: a first machine that missed a short job barred the script

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** Job 1 ended at an interval's end. Job 2 went on without the first machine, and was killed before it saved any further. Each later job said that the run had gone on in two ways. No release had this.

**Cause.** An older epoch's log lost its release only if another machine had saved a later step, or if it was not the first machine's.

**Fix.** When a script returns, the newest epoch's log rules, if it is whole. An older one counts only as far as its machine's saved steps. If the script has followed entries that are thus gone, it reads the folder again.

**Test.** `tests/python/test_nest_missed_jobs.py`: `the_first_machine_has_missed_a_job_that_saved_no_further`.

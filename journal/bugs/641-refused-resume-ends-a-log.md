# Bug 641: a refused `resume` ended a script's log

**Found** in 0.7.1 by a model that had not written the code, and tested the operator's tools.

**How it showed.** One machine of a script's run was resumed alone, and refused. A `resume` of all was then refused too, since their logs differed.

**Cause.** The first rank added the release to the log before the recovery could refuse.

**Fix.** It adds the release only when the run reaches the log's end. That came with the new reading of the log, before this bug was reported.

**Test.** `tests/python/test_nest_machine_histories.py`: `a_refused_resume_does_not_end_the_log`.

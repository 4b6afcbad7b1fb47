# Bug 2576: a later job stored no changes until its program had started

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Two jobs ended between the same two calls, the second after more changes. `resume` exited with 0, and had only the first job's: 71 spikes in place of 170.

**Cause.** Changes alone did not start the later job's program, so they had no folder.

**Fix.** After its last stored `Simulate`, a later job takes the run over at its first change. A run that its script has ended in order notes how many changes came before that end, in `ended-after-changes`. So many need no program, or each later job would simulate a part of every finished trial again.

**Test.** `tests/python/test_nest_taken_back.py`: `a_later_job_stores_the_changes_that_the_earlier_one_had_not_made`.

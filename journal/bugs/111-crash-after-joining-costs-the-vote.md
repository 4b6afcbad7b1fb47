# Bug 111: a crash just after joining cost a machine its vote

**Found** in the records of 0.4.0, and shown by a model that tested the running cluster.

**How it showed.** Two of three machines, resumed after a crash in the first moment, timed out.

**Cause.** The launcher noticed the joining up to 0.25 s later, while the ranks were saving already.

**Fix.** Ranks begin their first interval only once the launcher has put the joining on disk. That costs about 10 ms and a sync, once in
each generation.

**Test.** `tests/cli/evictions/test_majorities.py`: `the_vote_is_on_disk_before_the_first_save`.

# Bug 2952: a sweep does not mend damage in a finished trial

**Open.** **Found** by a model that tested the fix of [bug 2750](2750-a-sweep-does-not-mend-its-finished-trials.md), and had not written it.

**How it shows.** The second machine's `model/changes.log` of a finished trial is damaged. The next job passes that trial without a word. After the loss of the first disk, a later job cannot go on.

**Cause.** A later job starts a finished trial's run only if too few disks have its last mark. Nobody reads the other machines' files of it, and only a start mends them.

**Fix.** None has been built. Each member could check its logs, checkpoint and record before it reports that it holds the run. That needs a thread, since a silent member counts as lost, and every job would read all finished trials.

**Test.** `test_a_sweep_mends_a_damaged_copy_of_a_finished_trial` in `tests/python/test_nest_missed_jobs.py` is a strict expected failure.

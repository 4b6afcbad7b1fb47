# Bug 2951: a sweep did not mend a backup from the middle of a finished trial

**Found** by a model that tested the fix of [bug 2750](2750-a-sweep-does-not-mend-its-finished-trials.md), and had not written it.

**How it showed.** The second disk was put back to a backup from the middle of the first trial. The next job ran without a word. After the loss of the first disk, the third job was refused at that trial.

**Cause.** The chief counted a disk as holding a finished trial if it had the trial's last epoch. A trial without faults has only one.

**Fix.** The disk must have the last saved step too.

**Test.** `test_a_sweep_mends_a_backup_from_the_middle_of_a_finished_trial` in `tests/python/test_nest_missed_jobs.py`.

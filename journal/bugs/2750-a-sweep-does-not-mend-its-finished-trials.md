# Bug 2750: a sweep does not mend its finished trials

**Found** by a model that tested scripts that go on, and had not written them.

**How it shows.** A machine gets a new disk after one job of a sweep, and the first machine after the next. The third job is refused at a trial that the first job had finished.

**Cause.** A later job reads a finished trial's answers without starting its run, so the new disk never gets its copies.

**Why it is open.** To start each finished run would cost every later job a recovery for each trial. The machines would first have to tell the script which runs they lack. That was not tried.

**Test.** An expected failure in `tests/python/test_nest_missed_jobs.py`: `a_sweep_outlasts_the_loss_of_a_disk_after_each_job`.

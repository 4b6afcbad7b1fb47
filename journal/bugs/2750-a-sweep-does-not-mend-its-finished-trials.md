# Bug 2750: a sweep did not mend its finished trials

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** A machine got a new disk after one job of a sweep, and the first machine after the next. The third job was refused at a trial that the first job had finished.

**Cause.** A later job read a finished trial's answers without starting its run, so the new disk never got its copies.

**Fix.** At the end of such a trial, the chief asks the members in which epoch they last took part in it. If fewer disks have its last epoch than its mark names, the run is started, which gives every machine its copies.
That costs a whole trial one round of messages, and a mended one its last checkpoint period. If the machines have lost too much for a start, the script says so and goes on, since it has that trial's answers.

**What failed.** The first rule was that every member must hold the run. A spare holds no steps, so every job then started every trial again. And a refused start first barred the next job, since it had removed `ended-after-changes`.

**Test.** `tests/python/test_nest_missed_jobs.py`: `a_sweep_outlasts_the_loss_of_a_disk_after_each_job`, `a_sweep_goes_on_beyond_a_finished_trial_that_its_machines_cannot_mend` and `a_later_job_starts_no_finished_trial_that_all_machines_hold`.

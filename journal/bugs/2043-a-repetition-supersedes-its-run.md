# Bug 2043: a short repetition supersedes all earlier jobs

**Found** before any release, by a model that tested the feature and read the code for ways to break it.

**How it showed.** A script read its neurons after a Ctrl-C, which starts anew in `run-2`. The next start gave up `run-1`, however far that had come, and simulated on from the end of `run-2`. The results were right.

**Cause.** Any following folder counted as the place where the script had gone on.

**Fix.** A run that starts anew after an interruption or a killed program is marked until it has done a new `Simulate`. A later start passes over marked runs, and says so. A run that follows a loss is never marked, since the one before may be of no use.

**Test.** `test_a_read_after_a_ctrl_c_does_not_cost_the_earlier_starts_steps` in `tests/python/test_nest_going_on.py`.

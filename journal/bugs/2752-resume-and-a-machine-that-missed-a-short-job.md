# Bug 2752: resume refused a machine that had missed a script's short job

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** Job 1 of a script ended between two calls. Job 2 lacked a machine, and was killed before it saved any further. `resume` on all machines then said that the first one's `changes.log` differed, and advised to remove it, although it was the newer one.

**Cause.** Only a later saved step showed that a script had taken its end back. Without one, the start took the old machine's release for the run's.

**Fix.** A later epoch shows it too, if that machine's log has simulated further. Both the launchers' comparison and `LogCopies::settle` needed that rule; a first attempt with only the second had changed nothing.

**Test.** `tests/python/test_nest_missed_jobs.py`: `a_resume_takes_a_machine_that_has_missed_such_a_job`.

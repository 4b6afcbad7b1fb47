# Bug 2752: resume refuses a machine that missed a script's short job

**Found** by a model that tested scripts that go on, and had not written them.

**How it shows.** Job 1 of a script ends between two calls. Job 2 lacks a machine, and is killed before it saves any further. `resume` on all machines then says that the first one's `changes.log` differs, and advises to remove it, although it is the newer one.

**Cause.** The start compares the machines' logs before they are settled, and takes the old one's release for the run's.

**What was tried.** A wider rule in `LogCopies::settle` changed nothing, since the refusal comes before it. The script itself does go on.

**Test.** An expected failure in `tests/python/test_nest_missed_jobs.py`: `a_resume_takes_a_machine_that_has_missed_such_a_job`.

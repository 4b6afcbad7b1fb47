# Bug 2651: a gap among the run folders barred a sweep from going on

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A program was killed before it had written `run.json`, which left `run-1`, `run-3` and `run-4`. The later job was refused at `run-3`.

**Cause.** Each retry took a number.

**Fix.** [No fault opens another folder](../scripts-after-any-fault.md#one-folder-for-each-trial).

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_goes_on_after_a_killed_program`.

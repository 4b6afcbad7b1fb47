# Bug 2747: a kill before a longer tau_plus left a run unfinished

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** A longer `tau_plus` begins `run-2`. If the job was killed just before, the later one exited with 0, but left `run-1` failed and short.

**Cause.** The script had all its answers from the folder, so it left that run without having started it.

**Fix.** It first takes that run over, unless the earlier job has ended it.

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_ends_the_run_before_a_longer_tau_plus`.

# Bug 742: two seconds of read errors on one machine ended a script

**Found** before the release of 0.8.0 by a model that had not written the code, in its histories of faults.

**How it showed.** The call raised `RunStopped` with "Input/output error", although the disk was well again a moment later.

**Cause.** Both retries of a call followed at once. On the first machine there was none, since the chief could not read how the run had ended.

**Fix.** The chief tries that reading again for up to `--timeout`: a guess could restart a run that the user has stopped. The last retry waits 10 s.
A longer fault on another machine still raises. Retrying until `--timeout` was weighed, but each try leaves a kept folder, and a lasting fault would be reported only after minutes.

**Test.** `tests/python/test_nest_passing_faults.py`: `some_seconds_of_read_errors_on_one_machine_cost_only_time`.

# Bug 706: a power loss in `resume` gave a kept run a wrong record

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** A script was killed, and the power failed while `resume` started. The next `resume` finished at 1,900 ms with 630 spikes in place of 1,450.

**Cause.** `resume` took the duration from the end of a log that was not yet synced, and stored it in `run.json`. That duration outlived the changes that it belonged to.

**Fix.** The machines agree on the end of the longest log, and only the job in memory gets it as its duration. The ranks store it once they have secured every copy of the log, as they do under a script.
They also refuse a log that has become shorter since the agreement. The terms of a start carry one more step.
To sync the log first would not cover the loss of the first machine's disk. To shorten the duration afterwards would have to guess whether the user had given it.

A branch now also compares its origin's checkpoint with the origin's log, as `resume` does. `weights` does not.

**Test.** `tests/python/test_nest_log.py`: `a_log_that_loses_its_unsynced_end_in_a_resume_ends_the_run_earlier` and `a_checkpoint_is_refused_with_the_log_of_another_script`.

# Bug 792: a run went on without its script's last changes, and did not say so

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** A script silenced 60 neurons in a loop, and was killed with its forked copy. `resume` and `branch` exited with 0, and the neurons fired on. A SIGKILL of the whole job, or an edit that the program refused, had the same effect.

**Cause.** The changes, and the only sign of their loss, lay outside the run's folder.

**Fix.** [Their file](../parting-edit.md) is in that folder. A resume logs a whole one. Otherwise `resume` and `branch` refuse to go beyond its step, and name it.

**Test.** `tests/python/test_nest_parting.py`: `a_kill_of_the_whole_job_loses_no_change`, and the two whose names have `says_that_it_lacks`.

# Bug 2860: a plain later job repeated the steps that a side folder had saved

**Found** by a model that had not written the code, when it gave a test back the strictness that it had in 0.10.0.

**How it showed.** A script with `--out` caught a Ctrl-C that came just after the program had answered a `Simulate`. It read `V_m`, and simulated on to step 1818, in `run-1.2`.
A later job without the Ctrl-C printed the right results, but went on in `run-1` from step 600, and so computed the saved steps again.

**Cause.** The read differs from the undone request, so the script starts anew in a side folder. [Only a job that took the same detour](../scripts-after-any-fault.md) looked there.

**Fix.** A job that has used up the answers of its folder visits each further one before it starts a program. It stays if that folder answers all its requests, and reaches a later step. Otherwise it comes home, and asks the questions of the visit again, so that its own folder stores them.
A visit changes nothing in the folder, and costs the reading of both folders' answers.

**Test.** `tests/python/test_nest_going_on.py`: `a_plain_job_goes_on_from_what_was_simulated_after_a_ctrl_c` and `a_plain_job_comes_home_from_a_detour_with_other_changes`.

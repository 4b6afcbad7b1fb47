# Bug 2860: a plain later job repeats the steps that a side folder has saved

**Open.** **Found** by a model that had not written the code, when it gave a test back the strictness that it had in 0.10.0.

**How it shows.** A script with `--out` catches a Ctrl-C that comes just after the program has answered a `Simulate`. It reads `V_m`, and simulates on to step 1818, in `run-1.2`.
A later job without the Ctrl-C prints the right results, but goes on in `run-1` from step 600, and so computes the saved steps again. No result changes, and no folder is lost.

**Cause.** The read differs from the undone request, so the script starts anew in a side folder. [Only a job that takes the same detour](../scripts-after-any-fault.md) looks there.

**Fix.** None has been tried. A job that has used up the answers of `run-N` could ask whether a side folder's answers fit and reach further.

**Test.** `tests/python/test_nest_going_on.py`: one case of `a_plain_job_goes_on_from_what_was_simulated_after_a_ctrl_c` is a strict expected failure. The cases without the read, and with the Ctrl-C before the request, pass.

# Bug 1177: a new disk waits for machines that have refused the command

**Found** by the model that mended [1252](1252-a-refused-duration-stays-on-a-new-disk.md), when its first test failed twice in ten runs under load. **Fixed.**

**How it shows.** `resume` gets too short a `--duration`, and one machine has an empty folder. The others refuse with status 2. If that machine has not got the model within a quarter of a second,
it prints their reason, but waits until `--timeout` and exits with status 3. No step is lost.

**Cause.** That refusal needs the model, so it comes after the terms. A member that refuses serves the model for one more tick, and `Startup::fetch_model` then waits for another holder, since a corrected command may bring one.

**Fix.** A member that waits for the model refuses too, with the others' reason, once every member that it knows to hold the model has refused the same command.
While one of them has not, it waits as before. A refusal in the terms was weighed, but their leader may be the machine without the model, and that would mend only this one reason.

**Test.** `a_new_disk_that_is_slow_to_get_the_model_refuses_with_the_others` in `tests/cli/machines/test_slow_starts.py`.

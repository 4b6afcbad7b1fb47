# Bug 851: `weights` does not say that a run lacks its script's last changes

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** A script set 120 static weights to 0 in a loop, and got SIGTERM. `weights` gave the old ones, with status 0 and no notice. With 90 it gives the new ones.

**Cause.** Only `resume` and `branch` call `require_parting_edit`.

**Open.** Set the weights in one call, or look for a file `unsent-changes-STEP` in the run's folder.

**Test.** `test_weights_tells_of_lost_last_changes` in `tests/python/test_nest_parting.py`, an expected failure.

# Bug 851: `weights` does not say that a run lacks its script's last changes

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** A script set 120 static weights to 0 in a loop, and got SIGTERM. `weights` gave the old ones, with status 0 and no notice. With 90 it gives the new ones.

**Cause.** Only `resume` and `branch` call `require_parting_edit`.

**Fix.** `weights` refuses the static weights of such a run, and `reference` refuses to go beyond its end. The readers of the record and of learned weights say that it lacks changes.
Static weights of a kept run that has not reached its script's clock now come with the notice that learned ones had. The limit of 100 changes itself stays.

**Test.** The two `test_weights_` tests and `test_the_reference_does_not_go_on_without_lost_changes` in `tests/python/test_nest_parting.py`.

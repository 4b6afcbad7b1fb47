# Bug 565: two replaced machines vouch for each other

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it shows.** Two of three machines are cut off together and replaced. Their successors save and go down, and the third machine loses its disk. When the cut ends, the run goes on from the old machines' step.

**Cause.** To the old two, that is one lost disk of three, which must heal by itself.

**Fix.** Replacing two of three needs [a new secret](../replaced-machines.md). The bug's script gives none, so it is refused in its set-up.
Two that were replaced one by one are refused when they come back, since only one of them was in their last epoch.

**What remains.** The run still goes back if the third machine is given the old secret again. If the old two are resumed, [no rule can end that](../replaced-machines.md#what-no-rule-can-end). If they still run, [leases would](../replaced-machines.md#a-second-reading), but were only simulated: after a reboot, they would report no save for a whole `--timeout`.
The meetings and marks of 0.8.1 change nothing here, since no machine that is up has any file or memory from after the replacement.

**Test.** `tests/cli/test_replaced_machines.py`: `two_of_them_take_no_step_back` and `machines_that_were_replaced_one_by_one_do_not_vouch_for_each_other`. The expected failure is `two_of_them_take_no_step_back_even_with_the_old_secret`.

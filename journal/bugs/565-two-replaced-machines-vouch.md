# Bug 565: two replaced machines vouch for each other

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it shows.** Two of three machines are cut off together and replaced. Their successors save and go down, and the third machine loses its disk. When the cut ends, the run goes on from the old machines' step.

**Cause.** To the old two, that is one lost disk of three, which must heal by itself.

**Fix.** Replacing two of three needs [a new secret](../replaced-machines.md). The bug's script gives none, so it is refused in its set-up.
Two that were replaced one by one are refused when they come back, since only one of them was in their last epoch.

**A second fix.** The proof that nothing more can be done assumes that the third machine has lost its memory too. But the program also went back when it had only lost its folder, if it was the first of the list, or when that was put back.
The machine now [remembers the barred secrets](../replaced-machines.md#what-a-machine-remembers) until it reboots, and refuses them.

**What remained in 0.8.2.** The run still goes back if the third machine is given the old secret again, and has rebooted since it last worked with the old two. [Hundreds of other runs](1084-sweep-erases-the-barred-secret.md) before the new secret are like a reboot. If the new secret was [given unasked](1083-unasked-secret-bars-nothing.md), another path is enough.
Nor does the memory help if its [folder was copied or mounted under another path](1132-a-copied-folder-leaves-no-bar.md) before the new secret. If the old two are resumed, [no rule can end that](../replaced-machines.md#what-no-rule-can-end).
If they still run, successors that wait for a whole `--timeout` would end most cases. That was [tried in the simulation, and left out](../replaced-machines.md#old-machines-that-still-run): an ordinary replacement would take 300 s in place of seconds.

**The fix in 0.9.0.** [The witness](../witness.md) names the successors' last save, outside all three disks. The old two are refused until the user accepts the lost steps.

**Test.** `tests/cli/witness/test_replaced_machines.py`: `two_of_them_take_no_step_back` and `machines_that_were_replaced_one_by_one_do_not_vouch_for_each_other`. `tests/cli/test_barred_secrets.py` has the second fix.
`two_of_them_take_no_step_back_even_with_the_old_secret` tests the witness, and fails on 0.8.2.

**Since the secrets are gone,** the tests are `a_replaced_machine_takes_no_saved_step_back` in `test_cut_off_witness.py`, and `resuming_it_takes_no_step_back` and `nor_do_machines_that_were_replaced_one_by_one` in `test_replaced_machines.py`.

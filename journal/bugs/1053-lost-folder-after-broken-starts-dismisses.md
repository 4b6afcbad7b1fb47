# Bug 1053: after two broken starts, a lost folder dismisses the only good disk

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [954](954-lost-folder-dismisses-rebooted-machines.md), and 0.8.1 has it too. **It is open.**

**How it shows.** On two disks, two starts are killed while the first disk hangs at its mark. The first machine reboots, and the second loses its folder without a reboot.
At each `resume` the first exits with status 3: "the other machines have gone on without this one". No saved step is lost. To go on, reboot the second machine too, and give both a new secret.

**Cause.** The second machine remembers the epochs that it has begun. The rebooted one takes its count from its mark, which is two epochs behind. `Agreement::consider` allows a lead of only one.

**Attempt.** No fix was built. The rebooted machine could count the epochs that its machine file has joined. But that count also decides whom a member dismisses, and a copy inherits it from its original.
A mistake there could let a replaced machine take saved steps back, so the change needs the simulated histories to model joined epochs first.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). A machine has no memory beyond its folder, so an empty one dismisses nobody.

**Test.** `one_that_has_lost_its_folder_after_broken_starts_dismisses_nobody` in `tests/cli/witness/test_replaced_machines.py`.

# Bug 850: only the first machine knows that a run lacks its script's last changes

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** A script on three machines with local disks silenced 120 neurons in a loop, and got SIGTERM. With the first disk lost, or with the machines in another order, `resume` exited with 0, and the neurons fired on. Otherwise it refuses.

**Cause.** The file `unsent-changes-STEP` of [bug 792](792-lost-last-changes-untold.md) has no copy, and only the first rank looks for it.

**Fix.** The file [goes with the log](../parting-edit.md#who-knows-of-it). That costs one collective at the start of a resume and one at the log's end, so the protocol is now 8. A folder of 0.8.0 that has lost its first disk shows nothing.

**Test.** `test_a_run_lacks_its_last_changes_whatever_becomes_of_the_first_machine` and `test_the_last_changes_of_a_killed_job_are_found_on_any_disk` in `tests/python/test_nest_machines.py`.

# Bug 850: only the first machine knows that a run lacks its script's last changes

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** A script on three machines with local disks silenced 120 neurons in a loop, and got SIGTERM. With the first disk lost, or with the machines in another order, `resume` exited with 0, and the neurons fired on. Otherwise it refuses.

**Cause.** The file `unsent-changes-STEP` of [bug 792](792-lost-last-changes-untold.md) has no copy, and only the first rank looks for it.

**Open.** End such a script with a `Simulate` or `ResetKernel`, or set all values in one call. Keep the first machine first.

**Test.** `test_a_run_lacks_its_last_changes_whichever_machine_is_the_first` in `tests/python/test_nest_machines.py`, an expected failure.

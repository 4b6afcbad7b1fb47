# Bug 1309: a learning run's test of the room stops the user's other run

**Found by.** A model that had not written the code, testing 0.8.2 against how computing centres work.

**How it showed.** Two runs shared a quota of 165 MB that the system did not tell. One saved 66 MB once, and the other ended with "Disk quota exceeded". No saved step was lost.

**Cause.** The first whole checkpoint on one disk wrote twice its size in filler, to see whether the run could go on from it. That was [bug 813](813-probing-a-quota-stops-another-run.md) again, in another form.

**Fix.** No run writes filler. [Room is what the system or the user says.](../disk-budget.md)

**Tests.** `test_a_run_writes_nothing_to_find_its_quota`, and `test_a_recovery_removes_the_filler_of_release_0_8_2` for the folders that hold some.

# Bug 1723: with spares, a run on several disks could save on only one

**Found by.** A model that tested spares independently.

**How it showed.** Two of three machines shared a folder. One of them was evicted and came back as the spare, and then replaced the machine with the other disk. Steps were reported as saved without a second copy,
against promise 5. A start did the same if its spare had the only other disk.

**Cause.** A machine looks once for those that share its folder, so it misses one that comes later. The choice of spares did not look at all.

**Fix.** A machine that waits outside says whose folder it shares. A start keeps one machine with another disk at work.

**Test.** `tests/cli/evictions/test_spares.py`: `test_a_returned_spare_does_not_leave_the_run_with_one_disk` and the next.

# Bug 1061: a quota that refuses a rename stops the run

**Found by.** A model that had not written the code, testing the fix of [bug 618](618-a-quota-stops-a-run.md) under a real quota of btrfs.

**How it showed.** The run said that it went back to store less, and then stopped with "cannot rename ...: Disk quota exceeded", with its quota nearly empty. That hit between 8 and 15 of 40 runs. No saved step was lost.

**Cause.** One process's write filled the quota, and another's rename was refused at that moment. Only a refused write, sync or creation counted as a full quota, so that process ended the run.

**Fix.** `EDQUOT` means a full quota from every call on the disk. Then none of 120 runs stopped.

**What failed.** We first took it that btrfs counts removed files as free only later, and called `syncfs` before the next epoch. A mock of that passed, but 9 of 40 real runs still stopped. A line of output then showed that they never reached the next epoch.

**Test.** `test_a_run_goes_on_if_its_quota_refuses_only_the_names_of_slices`.

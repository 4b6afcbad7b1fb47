# Bug 603: shares for a longer list were refused

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1.

**How it showed.** A run of three machines was resumed on four with `--shares 1,1,1,2`. The first machine exited with 2, and asked for three numbers.

**Cause.** To learn whether the number of processes must rise, the leader read all options, which checks the shares against the old number.

**Fix.** The number comes from the stored options, and rises in the same change that brings the shares.

**Test.** `a_longer_list_takes_a_share_for_each_machine` in `tests/cli/machines/test_launchers.py`.

# Bug 961: a quota that is not told stops a recovery on the same processes

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it shows.** A run with slices on four machines loses a disk. Its successor has a quota below the stated room, which the system does not tell. Each plain `resume` exits with 3, but one with another `--processes` finishes. No saved step is lost. 0.8.0 stopped too.

**Cause.** It is a rest of bug 811. In `chain_mending.cpp`, only links of another number of ranks use `copy_where_room_is`. The others go through `transfer_parts`, which throws.

**Open.** No fix was tried.

**Test.** `test_a_recovery_on_the_same_processes_goes_past_a_quota` in `tests/cli/test_quotas.py` is the expected failure.

# Bug 602: the log gave a wrong reason for not evicting

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1.

**How it showed.** Four of five machines shared a folder, and the fifth died. The log said that there was no majority.

**Cause.** The leader kept only whether it could evict, and not why. The log had one text for all reasons.

**Fix.** The function that proposes an eviction gives the obstacle: no majority, one folder, or the script on the first machine. The leader sends it with its state, in one byte, and each log tells it.

**Test.** `the_log_names_a_shared_folder_as_the_reason_for_not_evicting` in `tests/cli/evictions/test_second_faults.py`.

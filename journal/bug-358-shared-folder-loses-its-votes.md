# Bug 358: a folder that all machines share lost its votes at a reboot

**Found** by a model that tested the fixes of bugs 151 and 323. **Open for a history that is an epoch behind.**

**How it showed.** Two of three machines came back after a power failure, and waited out `--timeout` instead of evicting the third. Either they spelt the
list differently, or the third had not yet stored its history of the last epoch.

**Cause.** Another machine counted as sharing the folder only if its file had the same text of the list, and no earlier epoch.

**Fix.** An epoch has one list, so a file with a vote from the same epoch counts however it is spelt. That says nothing of a machine that was evicted
before the epoch: if it spelt the list differently, the others wait for it after a reboot.

**What is open.** A file that is an epoch behind is just what a machine leaves when it moves to another disk, and counting it would bring bug 323 back.
Telling them apart takes a record of the move in the folder, which was not tried. Nothing is lost, and a shorter list goes on.

**Tests.** `tests/cli/test_shared_votes.py`, with the expected failure `they_count_if_the_power_failed_before_one_history_was_stored`.

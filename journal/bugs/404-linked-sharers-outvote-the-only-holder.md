# Bug 404: hosts that linked to one old or lost disk outvoted the only holder

**Found** by a model that tested the fixes of bugs 323 and 385.

**How it showed.** Three of four hosts had a DIR of their own, with `checkpoints/` and `record/` linked to one disk. That was emptied or put back. They evicted the fourth, and went on from an earlier step.

**Cause.** All three were in doubt, but only the lock in DIR told who shares a disk. So one disk made three doubted voters, where the margin allows for one.

**Fix.** A machine in doubt has no vote either if its `record/` is a link or on another file system, since nothing shows who else uses that.

**What it costs.** After a reboot, such a host counts only once it has joined all others, even if the linked disk is its own.

**Test.** `machines_that_link_to_one_lost_disk_make_no_majority` in `tests/cli/test_shared_votes.py`.

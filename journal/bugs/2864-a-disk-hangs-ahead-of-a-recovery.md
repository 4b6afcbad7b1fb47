# Bug 2864: a disk that hung while the run was ahead of its recovery was never noticed

**Found** by a model that tested [going ahead](../simulating-before-the-copies.md), and had not written it. No release had it.

**How it showed.** A replaced disk was frozen while it was being filled. With `--progress-timeout 10`, the run still simulated 50 s later, without a save or a word.

**Cause.** A slow disk counts only while no interval advances, since the usual loop soon waits for an overdue save. Going ahead waited for none, and had no limit in time.

**Fix.** Intervals ahead of a recovery no longer excuse the disk. And the run goes ahead for 270 s at most, which is the longest gap between two saves, whatever holds the recovery up. No test waits for that limit.

**Test.** `a_disk_that_hangs_ahead_of_a_recovery_ends_the_run` in `tests/cli/disks/test_slow_disks.py`.

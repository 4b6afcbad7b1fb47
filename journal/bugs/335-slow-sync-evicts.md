# Bug 335: a machine whose disk was only slow was evicted at a recovery

**Found** by a model that tested the running cluster.

**How it showed.** With syncs of 6 s and `--evict-after 3`, the machine was evicted as soon as a rank elsewhere was restarted.

**Cause.** Two threads that give signs of life also synced: the monitor, when it looked at the folder's last save, and since the fix of bug 151 the agreement
process, in every epoch.

**Fix.** Both leave that to another thread. The others hear of the new history only once it is stored. Entering a generation still syncs in line, since nothing
may be said before it.

**Test.** `tests/cli/disks/test_slow_disks.py`.

# Bug 345: a snapshot of a partly shared disk went on alone

**Found** by a model that tested the fix of bug 151.

**How it showed.** Hosts 0 and 1 shared a disk, which was snapshotted while host 2 was evicted. Put back after all three had saved more, it went on from its
old step.

**Cause.** The folder was shared by all machines of its own generation, and an unchanged generation needs no votes.

**Fix.** Such a folder is believed without a note only if the evicted machines shared it too. Otherwise its machines start like empty ones. The cost: after a
reboot they wait for the evicted machine, or need a shorter list.

**Test.** The test with `only_if_the_evicted_machine_shared_it` in `tests/cli/witness/test_old_disks.py`.

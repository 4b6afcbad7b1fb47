# Bug 215: a short pause ended the wait of one of two machines

Since 0.6.0 [a second disk vouches](../a-second-disk-vouches.md) for a pause of any length.

**Found** by a model that tested the fixes of the cluster.

**How it showed.** Host 0 crashed, and the waiting host 1 was paused for 0.5 s. When host 0 was resumed on its intact disk, host 1 exited with 3.

**Cause.** The fix of bug 54 distrusted a machine after any stall, whatever the other one's disk showed, since an old disk looked like a current one.

**Fix.** Copies are recognised by now (bugs 151, 214), and a machine's own disk would know of a successor. So it vouches for a stall of up to 5 s.
After a longer one, or beside an empty or copied disk, the machine exits as before, and the message now says since when stalls count.

The limit is there for snapshots, which look like the machine's own disk. Steps can go back only if a successor started within those 5 s, and the
other disk is then put back from a snapshot without removing `generation-N.json` (bug 151).

**Test.** `tests/cli/machines/test_members.py`: `a_short_pause_does_not_end_the_wait_for_a_machine_with_its_own_disk`, and for the limits
`a_copied_disk_vouches_for_no_pause` and `a_disk_that_may_be_a_snapshot_vouches_for_no_long_pause`.

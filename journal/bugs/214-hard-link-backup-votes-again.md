# Bug 214: a backup by hard links voted again

**Found** by a model that tested the fixes of the cluster.

**How it showed.** A folder's content was put back from a `cp -al` of before an eviction. It made a majority with the evicted machine, and saved steps went back.

**Cause.** The backup's link kept the replaced `generation-N.json` alive, with the inode and the time of birth that show it to be the original.

**Fix.** Before a machine replaces that file while it has other names, it sets the file's modification time to 0, which the backup then shows too. Such a
file has no vote. The change time would not do: making the backup changes it, so every backup would cost the machine its vote. A restore that gives the link a
new time, or moves the very folder back, is like a snapshot (bug 151).

**Test.** `tests/cli/evictions/test_majorities.py`: `a_folder_from_before_an_eviction_makes_no_majority`, and `a_backup_by_hard_links_costs_no_vote` for the cost.
The test of what remains of bug 151 had stood in for a snapshot with hard links, and now also undoes the mark.

# Bug 323: a folder that was once shared was taken for shared ever after

**Found** by a model that tested the fix of bug 151.

**How it showed.** After the other hosts had moved to disks of their own, a snapshot of the folder voted in full, or the folder lost its vote at a reboot.

**Cause.** Their `generation-N.json` stayed, and only the name and the inode of one were looked at.

**Fix.** Another machine shares the folder only if its file is of this run and list, and of no earlier epoch. At most 16 files are read, spread over the list,
since all machines of a shared folder do so. A snapshot from the time when all shared the folder still votes in full: it cannot be told from a shared
folder after a reboot. **That is open.**

**Test.** The two tests of a folder `that_was_once_shared` in `tests/cli/test_changed_lists.py`, and the expected failure
`a_snapshot_from_the_time_when_all_shared_the_folder_makes_no_majority` in `tests/cli/test_shared_votes.py`.

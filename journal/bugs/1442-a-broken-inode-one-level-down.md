# Bug 1442: a broken inode one level down stopped each `resume`

**Found by** a model that had not written the code, with a cleared inode on a real ext4.

**How it showed.** One of three disks had a corrupt file in `model/` or `status/`. Each `resume` ended with 3 and "Structure needs cleaning". No step was lost.

**Cause.** The fix of [1262](1262-a-broken-inode-at-the-top-of-a-folder.md) looked only at the names at the top of the folder.

**Fix.** It looks at all of the run's names, at any depth. Only the files of checkpoints and the record are left to their own copies.

**Test.** `test_so_does_a_machine_with_a_broken_inode_further_down` in `tests/cli/disks/test_broken_folders.py`.

# Bug 406: a copy that got its original's inode removed the original's checkpoints

**Found by.** A model that tested the fixes of folders and saves.

**How it showed.** A run with a linked `checkpoints/` was moved from ext4 to another file system, copied back with `cp -a`, and the copy was extended.

**Cause.** The note of bug 334 took an equal inode for proof, and ext4 gives a removed folder's inode to the next one.

**Fix.** The note also has the time at which the folder was made. Where a file system does not tell that time, as NFS 3, the inode alone decides as before.

**Test.** `test_a_copy_is_refused_although_it_got_the_inode_of_its_original` in `tests/cli/folders/test_linked_folders.py`.

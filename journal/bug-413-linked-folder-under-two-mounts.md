# Bug 413: a linked folder under a second mount is refused as its own copy (open)

**Found by.** A model that tried the [leads of the cluster](leads-of-the-cluster.md).

**How it shows.** A run with a linked `checkpoints/` is resumed through `bindfs`, on a machine that also sees its first path. It exits with 2. Nothing is lost, and the first path goes on.

**Cause.** The second mount has another device number, so `refuse_if_copy` sees two folders with links to one place.

**Why it is open.** No fix was tried. The inode alone would let it pass, but also a cloned disk, which would then remove its original's checkpoints. A file made in one folder and looked for in the other could tell them apart.

**Test.** `test_a_linked_folder_goes_on_under_a_second_mount` in `tests/cli/test_linked_folders.py`, expected to fail. It is skipped where `bindfs` cannot mount.

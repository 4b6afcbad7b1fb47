# Bug 413: a linked folder under a second mount was refused as its own copy

**Found by.** A model that tried the [leads of the cluster](../leads-of-the-cluster.md).

**How it shows.** A run with a linked `checkpoints/` is resumed through `bindfs`, on a machine that also sees its first path. It exits with 2. Nothing is lost, and the first path goes on.

**Cause.** The second mount has another device number, so `refuse_if_copy` sees two folders with links to one place.

**Fix.** Before it refuses, it makes a file in one folder and looks for it in the other. The inode alone would also pass a cloned disk, which would then remove its original's checkpoints.

**Test.** `test_a_linked_folder_goes_on_under_a_second_mount` in `tests/cli/folders/test_linked_folders.py`. It is skipped where `bindfs` cannot mount.

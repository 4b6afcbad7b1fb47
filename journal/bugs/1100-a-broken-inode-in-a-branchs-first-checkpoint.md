# Bug 1100: a broken inode in a branch's first checkpoint stopped every resume

**Found by.** A model that had not written the code, testing the fix of [bug 985](985-a-lost-disk-doubles-a-branchs-first-checkpoint.md) on ext4. No release has this bug.

**How it showed.** On one of three disks, the inode of a file of that checkpoint was broken, or its folder. Each `resume` exited with 3. No saved step was lost.

**Cause.** That fix wrote the missing file under its old name, which a broken entry forbids. Before, the checkpoint was stored anew in another folder.

**Fix.** A broken entry refuses a copied file as a quota does. All processes learn of that, and then store the checkpoint anew.

**Test.** `BrokenName`, for a branch.

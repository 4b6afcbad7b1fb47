# Bug 1260: on one disk, a broken inode of a link's file stops every resume

**Found** in 0.8.2's tests by a model that had not written the code, beside [1101](1101-a-broken-inode-among-the-slices.md).

**How it showed.** On a single ext4 disk, the inode of one file of slices was broken, and its twin was intact. Each `resume` exited with status 3 and "cannot rename". No saved step was lost. A branch's first checkpoint had the same fault.

**Cause.** `keep_anchor_twice` took another name for the lacking file only if its whole folder was broken. A broken inode can be neither removed nor replaced.

**Fix.** It also passes over a name whose look-up fails twice. Of the two names that stand in, it prefers the one that is not in the intact file's folder, so the run still outlasts the loss of either folder.

**Cost.** Two look-ups for a file that cannot be read. The broken entry stays, and recoveries name it.

**Test.** `BrokenName.OnASingleDiskLeavesARunThatOutlastsTheLossOfEitherFolder`. The finder's script passes on ext4, for a broken part and for a broken copy.

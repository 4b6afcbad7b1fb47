# Bug 1101: a broken inode among the slices stops every resume

**Found by.** A model that had not written the code, beside [bug 1100](1100-a-broken-inode-in-a-branchs-first-checkpoint.md). 0.8.1 has it too.

**How it showed.** On one of several disks, the inode of a link's file was broken, or its folder. Each `resume` exited with 3. No saved step was lost.

**Cause.** A recovery gives a link's file its copy back under the usual name, and went on only past a quota.

**Fix.** A broken entry counts as a refusal too, so the file goes to other disks that are as safe.

If there are none, as on two disks, the file goes into the link's second folder on the same disk, below `copied-slices`. Every search already looked there. The broken entry stays, and recoveries name it until the link is stored anew.

**Tests.** `BrokenName`, for slices, and `BrokenFolder` on two disks.

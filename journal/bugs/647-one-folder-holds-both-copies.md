# Bug 647: one flipped bit in a folder's block takes a whole learning run

**Found** by a model that had not written the code, testing the operator's tools.

**How it showed.** On one ext4 disk, a bit flipped in the block of one folder in `checkpoints/slices`. The run went from step 30,000 back to 0.

**Cause.** On one disk, a link's copies lay beside its parts, and both kept checkpoints need that folder. So it was for an anchor.

**Fix.** The copies go to `checkpoints/copied-slices` and `checkpoints/copies`. A broken folder can be neither written nor removed, so its twin then gets both files. Copies that earlier releases put beside the parts still count.
Each recovery ends by moving those, and so also the copies in the merged folders of several disks. The new name is durable before the old one goes, and is a hard link where the disk has those, so the move needs no room.
A file's path always leads through some folder that has no twin. `checkpoints`, `record` and `model` were left as they are, and the manual says so.

**Test.** `SavedSteps.OnOneDiskOutlastAnyLostOrBrokenFolderOfEarlierState` and `SavedSteps.OnOneDiskOutlastALostFolderThoughTheirCopiesLayBesideTheParts`.

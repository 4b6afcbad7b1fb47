# Bug 955: the library misjudges copies after a crash between a start's marks

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. It is a rest of [901](901-library-takes-a-backup-for-the-disk.md).

**How it showed.** After such a crash, two folders of three gave way to copies, and `run()` asked for no new secret. With the third disk lost, the originals then started from step 3,000, with 9,000 saved.

**Cause.** Only a folder with the newest mark was asked whether it is a copy. One without it counted by its probe, which is copied with the folder.

**The loss is fixed.** Each folder is now asked.

**Open: a needless refusal,** which the fix brought. If all folders are copied, and their first start crashes between its marks, those with a new mark no longer look like copies. Unless they are more than half, `run()` asks for a new secret.
Nothing in the folders tells this from the case above. The program tells them apart by its meetings, which the library lacks ([bug 900](900-library-takes-two-replaced-machines-back.md)).

**Tests.** `NewSecret.IsDemandedForACopyThatHasOnlyTheProbeOfTheLastEpoch`. The expected failure is `NewSecret.IsNotDemandedOfAWholeCopyAfterAPowerLossBetweenItsFirstMarks`.

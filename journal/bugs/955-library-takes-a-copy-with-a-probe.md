# Bug 955: the library misjudges copies after a crash between a start's marks

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. It is a rest of [901](901-library-takes-a-backup-for-the-disk.md).

**How it showed.** After such a crash, two folders of three gave way to copies, and `run()` asked for no new secret. With the third disk lost, the originals then started from step 3,000, with 9,000 saved.

**Cause.** Only a folder with the newest mark was asked whether it is a copy. One without it counted by its probe, which is copied with the folder.

**The loss is fixed.** Each folder is now asked.

**A needless refusal came with that fix.** If all folders were copied, and their first start crashed between its marks, those with a new mark no longer looked like copies. Unless they were more than half, `run()` asked for a new secret.

**Second fix.** The library now [notes its meetings](900-library-takes-two-replaced-machines-back.md). A note holds its file's identity, so it shows whether this very folder has joined the epoch, or only its original.

**Tests.** `NewSecret.IsDemandedForACopyThatHasOnlyTheProbeOfTheLastEpoch`, `IsNotDemandedOfAWholeCopyAfterAPowerLossBetweenItsFirstMarks` and `IsNotDemandedAfterPowerLossesAnywhereInTheStartsOfAWholeCopy`.

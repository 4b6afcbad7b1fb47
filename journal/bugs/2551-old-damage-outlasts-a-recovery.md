# Bug 2551: old damage to the record outlasts a recovery

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** On three disks, an old segment was damaged in its second copy. The run was resumed, saved and was stopped. The loss of the first disk then cost all saved steps. Release 0.8.2 outlasts that.

**Cause.** A recovery read only the newest 16 MB of each disk's record, and counted the rest as intact. The simulation found this, and was changed to lose no further disk after damage.

**Fix.** A recovery reads every copy that the record's safety rests on. From four disks on, each stripe now has all three copies on other disks than the first, so only the first disk's may stay unread. [The journal](../every-copy-after-a-recovery.md) has the options and the cost.

**Test.** `LongRecord.OutlastsEachRackAfterARecoveryWhicheverOldSegmentWasDamaged` and `…OutlastsDamageToBothFilesOnOneDiskWithARecoveryBetween`. The simulation loses disks after damage again.

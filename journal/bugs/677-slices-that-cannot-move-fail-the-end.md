# Bug 677: slices without room to move apart fail the run's end

**Found** by a model that had not written the code, testing the fixes to storage. No release had it.

**How it showed.** A learning run went from 2 machines to 6, four of them with less than the stated room. At its end it called intact slices damaged, and began a recovery that found no room.

**Cause.** The final check (514) demanded copies that lie apart, which the recovery (512) had just waived.

**Fix.** The recovery tells which links stay close. For those, the final check demands intact files on two disks.
The moves also filled those disks, so that the next recovery failed. A disk that is too small for its share now keeps half a share free. Holding back only a replay's two links was tried first, and left too little for the next saves.
With less than the stated room, a later `resume` can still stop on a full disk.

**Tests.** `Copies.OfSlicesWithoutRoomToMoveApartLetTheRunFinish` and `SitePairs.LeaveASmallDiskRoomToSaveAndToReplay`.

# Bug 677: slices without room to move apart fail the run's end

**Found** by a model that had not written the code, testing the fixes to storage. No release had it.

**How it showed.** A learning run went from 2 machines to 6, four of them with less than the stated room. At its end it called intact slices damaged, and began a recovery that found no room.

**Cause.** The final check (514) demanded copies that lie apart, which the recovery (512) had just waived.

**Fix.** The recovery tells which links stay close. For those, the final check demands intact files on two disks.

**Test.** `Copies.OfSlicesWithoutRoomToMoveApartLetTheRunFinish`.

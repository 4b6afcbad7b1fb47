# Bug 812: a disk beside a shared folder needs twice the stated room

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** Three of six machines shared a folder. The first local disk was full at the second save, though it had the stated room. No saved step was lost.

**Cause.** `Ring` gives a shared folder one opposite disk for all its machines. The third copies of the other local disks go to that same disk. It holds six shares in place of three, and more on a longer list.

**Fix.** Each machine of a shared folder has its own opposite. Third copies go to the first disk that is below an even load, and push others on where that makes room. Lists without a shared folder keep their places.
Taking just the least loaded disk left one share too many in 361 checks of the test below, and one exchange for each copy left 8.

**What cannot be had.** The stated room was impossible here. Six shares in three copies are 18 files. The shared folder can take 6, so the three other disks need 4 each. The manual now says so.
The expected failure demanded 3, and was replaced by a test that demands exactly this least number.

**Tests.** `test_the_disks_beside_a_shared_folder_hold_equal_shares_of_a_checkpoint`, and `PlacesOfCopies.AreEvenOnTheDisksBesideASharedFolder` for up to 24 machines.

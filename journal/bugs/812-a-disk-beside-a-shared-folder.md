# Bug 812: a disk beside a shared folder needs twice the stated room

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** Three of six machines shared a folder. The first local disk was full at the second save, though it had the stated room. No saved step was lost.

**Cause.** `Ring` gives a shared folder one opposite disk for all its machines. The third copies of the other local disks go to that same disk. It holds six shares in place of three, and more on a longer list.

**Open.** No fix was tried. Another placement must keep what the ring promises about lost racks, which takes the fault simulation to show.

**Test.** The expected failure `test_a_disk_beside_a_shared_folder_holds_three_shares_of_a_checkpoint`.

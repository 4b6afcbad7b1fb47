# Bug 1141: a broken `checkpoints/slices` or `checkpoints/bases` stops every resume

**Found** in 0.8.2's tests by a model that had not written the code. It lies beside [1101](1101-a-broken-inode-among-the-slices.md), and 0.8.1 has it too. **Open.**

**How it shows.** On one ext4 disk, the inode of that folder itself is broken. Each `resume` exits with status 3 and "Structure needs cleaning". If the folder's block is zeroed instead, the recovery passes and the next save fails. It was seen on one, three, four and five disks. No saved step is lost.

**Cause,** by reading. The fix of 1101 covers the copies that a recovery makes. Looking into that folder, and saving into it, still let `BrokenFile` end the run, and the folder has no other name.

**Fix.** Not tried.

**Test.** The expected failure is `BrokenFolder` in `tests/checkpoint/broken_names_test.cpp`, for slices on three disks.

# Bug 1141: a broken `checkpoints/slices` or `checkpoints/bases` stops every resume

**Found** in 0.8.2's tests by a model that had not written the code. It lies beside [1101](1101-a-broken-inode-among-the-slices.md), and 0.8.1 has it too.

**How it showed.** On one ext4 disk, the inode of that folder itself was broken. Each `resume` exited with status 3 and "Structure needs cleaning". If the folder's block was zeroed instead, the recovery passed and the next save failed. It was seen on one, three, four and five disks. No saved step was lost.

**Cause.** Such a folder can be neither removed nor renamed, and saves knew no other name for it. The check for links and mounts also failed on it.

**Fix.** At the start of an epoch, each disk's leader looks a name up in both folders. A listing would not do, since a zeroed block is listed as empty. If the look-up fails twice, all processes of that disk write into `copied-slices`, or into the new `spare-bases`, for that epoch. Every search and clean-up covers both folders.

**Cost.** One more collective and two look-ups at the start of an epoch. On a single disk with a broken `slices`, both files of a link's part share a folder. A folder that breaks while the run goes on still stops it once, like any failed write. If both folders of a kind are broken, each resume stops.

**Tests.** `BrokenFolder`, on one, two and three disks. The finder's script passes on ext4, with a cleared inode and with a zeroed block.

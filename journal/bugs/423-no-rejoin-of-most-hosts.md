# Bug 423: after an eviction, most of the remaining hosts cannot rejoin at once

**Found by.** A model that tested the fix of bug 396, whose cost it is.

**How it shows.** Of three hosts that an eviction has left, two lose their one disk, or share a folder and reboot. They never join the third, which exits with 3.

**Cause.** They cannot tell the third from a sleeper that has missed a later generation, so they ask for half of the last one with votes.

**Why no rule mends it.** Hosts 0, 1 and 2 go on without host 3, and 1 and 2 share a disk. In one history, 1 and 2 crash and lose that disk. In the other, host 0 is cut off but keeps running.
Hosts 1 and 2 evict it, take host 3 back and save further steps, and then they crash and lose the disk, and the cut heals. In both, host 3 is late, host 0 has heard nothing for a while,
and two empty machines call it. All three have the same disks, clocks and messages. Going on in the first means going on in the second, which takes saved steps back (bug 396).
A snapshot and a reboot in place of the lost disk give the same pair of histories for a shared folder. So only the user can say that host 3 has nothing, by a shorter list.

**What was weighed.** The third host's clock shows a sleep, but no cut. A silence shorter than `--evict-after` proves nothing either, since the others may have been resumed with a shorter one.

**What was done.** A host that waits in vain without a vote now says so, and advises the shorter list.

**Test.** The second of `tests/cli/evictions/test_rejoining.py`, which is expected to fail.

**Mended.** A resume needs every machine, and prints the shorter list; see [votes in memory](../votes-in-memory.md).

# Bug 151: a restored folder voted again

**Found** by a model that tested the running cluster of 0.4.0.

**How it showed.** A folder from before an eviction made a majority with the evicted machines. Saved steps went back in silence, and across
a cut two generations ran.

**Cause.** `generation-N.json` said that the machine had a vote, and a restored one had forgotten the vote given since.

**Fix of 0.5.0.** The file names its own inode and time of birth, and its folder's. A copy has others, and starts without a vote, like an empty disk.
A snapshot of a whole file system keeps both, so it still voted.

**Fix of 0.5.1.** Nothing on a disk can show that the disk was put back, so a vote is trusted only on evidence from elsewhere.

- A machine notes in `/dev/shm` which file it wrote last. A file that contradicts the note has no vote.
- Without a note, as after a reboot, the machine is *in doubt* until its ranks have joined all others. A generation with such a voter needs
  `2 * votes > machines + 1`. It then shares two machines with any rival majority, and one old disk is only one of them.
- The file is rewritten in every epoch, before the ranks simulate. So a snapshot from before a successor joined vouches for no sleeper.
  And a machine whose epoch is behind another's is in doubt, which covers a predecessor that returns with its own disk and note.
- One snapshot of a shared folder would make several forgetful voters, so machines in doubt that share one have no vote (bug 323).

**What it costs.** After a reboot, a bare majority of an odd number of machines with local disks (2 of 3, 3 of 5) no longer goes on by itself.
It exits with 3 and says why, and a resume with a shorter list goes on. Even numbers lose nothing. Machines that share a folder need a majority that has not rebooted.
Earlier releases left no note, so a folder that one of them has run in since the boot keeps its full vote: a later vote of 0.5.1 would have left one. That trusts that
no earlier release has evicted since the disk's state, that nobody has emptied `/dev/shm`, and that no machine's calendar is far ahead, since epochs begin as times.
Folders of the real 0.3.0, 0.4.0 and 0.5.0 went on with two of three machines.
A recovery takes one more sync and up to 0.25 s more. A note takes a page of memory, and the newest 4,096 are kept. The protocol's version is 5.

**Why that cost cannot be avoided.** Take machines A, B and C, stopped in order. In one history A dies for good, B reboots, and B and C are resumed.
In the other, A and B go on without C and save. Then B reboots with a snapshot from the stop, A is late, and B and C are resumed. B and C have
the same disks, memories, clocks and messages in both. Going on in the first means going on in the second, which takes saved steps back.

**What was weighed.** One vote more, always, would end every eviction at a resume of three machines. A note in a home folder survives a reboot, but
a virtual machine's snapshot takes it back too.

**Beyond any fix.** A virtual machine that is put back together with its running memory is the same machine at an earlier time, which the argument above
makes equal to one that was paused. That is more than an old disk.

**Test.** `tests/cli/witness/test_old_disks.py`; `a_folder_from_before_an_eviction_makes_no_majority` in `test_majorities.py`;
`Agreement.AMachineThatHasMissedAnEpochMakesNoBareMajority`; `HistoryFile.*`. `generation_simulation` now draws reboots and old disks, and catches the planted
`old-disk-votes-in-full`.

**Mended.** A resume needs every machine, and prints the shorter list; see [votes in memory](../votes-in-memory.md).

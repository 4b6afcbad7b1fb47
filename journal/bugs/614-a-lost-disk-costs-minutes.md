# Bug 614: at the target's load, a lost disk costs 176 to 228 s, not 120

**Found** in [the runs on real machines](../real-machines.md), and listed as a bug by a model that had not written the code. **It is open.**

**Cause.** The new disk must fetch its own weights and its copy of another machine's, about 17 GB. The run simulates nothing until both are there, and the plan of a recovery counts neither.

**Why it stays.** At 100 MB/s, those bytes take 174 s, and the replay already goes on beside them. So the network itself forbids 120 s.

The run could go on once the own weights have come, and fetch the copy meanwhile. This was worked through, and not built:

- It would still take 16 s to begin, 87 s to fetch and up to 30 s to catch up, which is 133 s.
- No new step may count as saved before the copy is there, and [at most 30 s may be unsaved](477-unsaved-beside-a-slow-save.md). So the run would soon wait again, and gain at most those 30 s.
- Today, a run that simulates again outlasts the loss of another disk. The fault simulation checks that at each start, and someone who replaces disks in turn relies on it.

**Other disks were tried for the copies.** Promise 6 needs two machines, but the second need not be the new one. With [that patch](../../bench/lost_designs/copies-past-the-new-disk.patch), a disk that is as far away takes them if it has the room.
Eight machines with 126 MB of weights each, links of 3 MB/s, disks of 3.8 times the weights and `16checkpoints` then lost 70 s, where they had lost 90. Both ran once, side by side, with equal digests. It was not adopted, since the default gains nothing by it:

- On a tight disk, fresh slices take that room.
- On a roomy one, slices are sent so rarely that the new machine's replay takes as long as both shares did. Sending them twice as often would make saving dearer, and the recovery would still take about 135 s by calculation.
- In an even list of fewer than eight machines, no other disk is far enough away.

**What was done.** The unsaved steps are now bounded, where they cost 38 s there. And the run times the copying of its links. If two of the last three show that a lost disk would cost more than 120 s, it says so, with its estimate.
An eviction is quicker, since three holders share the sending: it cost [109 to 192 s](../faults-on-real-machines.md#three-runs-of-each), so it too can miss the 120 s.
`Running.SaysSoIfCopiesAreTooSlowToMakeUpForALostDiskInTime` shows that on throttled disks.

**Test.** `test_a_lost_disk_costs_no_wait_for_its_copy_of_another_machines_weights` is an expected failure. It shows that wait, and not the times, which need the real load.

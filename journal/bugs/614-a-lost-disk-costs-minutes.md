# Bug 614: at the target's load, a lost disk costs 176 to 228 s, not 120

**Found** in [the runs on real machines](../real-machines.md), and listed as a bug by a model that had not written the code. **It is open.**

**Cause.** The new disk must fetch its own weights and its copy of another machine's, about 17 GB. The run simulates nothing until both are there, and the plan of a recovery counts neither.

**Why it stays.** At 100 MB/s, those bytes take 174 s, and the replay already goes on beside them. So the network itself forbids 120 s.

The run could go on once the own weights have come, and fetch the copy meanwhile. This was worked through, and not built:

- It would still take 16 s to begin, 87 s to fetch and up to 30 s to catch up, which is 133 s.
- No new step may count as saved before the copy is there, and [at most 30 s may be unsaved](477-unsaved-beside-a-slow-save.md). So the run would soon wait again, and gain at most those 30 s.
- Today, a run that simulates again outlasts the loss of another disk. The fault simulation checks that at each start, and someone who replaces disks in turn relies on it.

**What was done.** The unsaved steps are now bounded, where they cost 38 s there. And the run times the copying of its links. If two of the last three show that a lost disk would cost more than 120 s, it says so, with its estimate.
`Running.SaysSoIfCopiesAreTooSlowToMakeUpForALostDiskInTime` shows that on throttled disks.

**Test.** `test_a_lost_disk_costs_no_wait_for_its_copy_of_another_machines_weights` is an expected failure. It shows that wait, and not the times, which need the real load.

# Bug 614: at the target's load, a lost disk costs 176 to 228 s, not 120

**Found** in [the runs on real machines](../real-machines.md), and listed as a bug by a model that had not written the code. **It is open, and no fix was tried.**

**Cause.** The new disk must fetch its own weights and its copy of another machine's, about 17 GB. The run simulates nothing until both are there, and the plan of a recovery counts neither.

**What might mend it.** The run could go on once the own weights have come, and report no new step as saved until the copy has too. That would halve the bytes that it waits for. No plan can keep 120 s on every network.

**Test.** `test_a_lost_disk_costs_no_wait_for_its_copy_of_another_machines_weights` is an expected failure. It shows that wait, and not the times, which need the real load.

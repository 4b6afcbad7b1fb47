# Bug 614: at the target's load, a lost disk costs 176 to 228 s, not 120

**Found** in [the runs on real machines](../real-machines.md), and listed as a bug by a model that had not written the code.

**Cause.** The run simulated nothing until the lost weights had reached their new owners, and all that the lost disk had held had its copies again. That is two to three times a machine's weights through one link.

**Fix.** The run [simulates while the recovery restores its copies](../simulating-before-the-copies.md), and saves nothing until then. It waits for one machine's weights at most. At the target's load, an eviction still takes a little over 120 s.
What is left has the numbers [2865](2865-an-eviction-costs-over-two-minutes.md), [2900](2900-a-scripts-run-waits-for-its-copies.md) and [2901](2901-the-run-underrates-its-links.md).

**Other disks were tried for the copies** before that. Promise 6 needs two machines, but the second need not be the new one. With [that patch](../../bench/lost_designs/copies-past-the-new-disk.patch), a disk that is as far away takes them if it has the room.
Eight machines with 126 MB of weights each, links of 3 MB/s, disks of 3.8 times the weights and `16checkpoints` then lost 70 s, where they had lost 90. Both ran once, side by side, with equal digests. It was not adopted, since the default gained nothing by it:

- On a tight disk, fresh slices take that room.
- On a roomy one, slices were sent so rarely that the new machine's replay took as long as both shares did.
- In an even list of fewer than eight machines, no other disk is far enough away.

**Test.** `test_a_lost_disk_costs_no_wait_for_its_copy_of_another_machines_weights`, `going_ahead_test.cpp`, and `simulation.KeepsThemAheadOf*`.

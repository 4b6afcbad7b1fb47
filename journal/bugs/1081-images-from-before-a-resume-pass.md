# Bug 1081: old images passed if the run had been resumed since

**Found** in 0.8.2's tests by a model that had not written the code. It was a rest of [780](780-disk-images-count-as-staying.md).

**How it showed.** Two of three disks were imaged. The run was stopped and resumed, or recovered from a killed rank. Then the two were put back to those images, and the third lost its folder without a reboot. The run went on from step 1,200, with 10,200 saved.

**Cause.** A machine's last save counted only if its last meeting was that of the newest mark.

**Fix.** The note of the save lists the last 64 meetings of its folder, and counts against marks of any of them; see [what a machine remembers](../replaced-machines.md#what-a-machine-remembers). Comparing epochs would have been simpler, but a spare that remembers a drill would then stop the real run, as in [1082](1082-drill-bars-the-real-secret.md). Each save costs one more small read from memory.

**What remains** is in 780: another path, and images from more than 64 starts and recoveries ago.

**Test.** `nor_do_they_if_the_third_disk_is_lost_but_its_machine_has_not_rebooted` ("resumed") in `tests/cli/witness/test_rivals.py`.

# Bug 780: successors with disk images go on beside the majority

**Found** before 0.8.0 by a model that had not written the code, and tested the guards against evicted and replaced machines.

**How it showed.** Two machines of three were cut off, and evicted the first. Their successors got older images of their disks, and were resumed with the first under the old secret. It went from saved step 38,190 back to 8,040, and both sides kept saving.

**Cause.** An image keeps the inode and time of birth by which a copy is told, and a long run has one epoch. The count compared only epochs.

**Fix.** A folder stays only if it has a file of the last step that any folder has marked in that epoch. Every disk stores a checkpoint before any marks it, so no crash fails that test. Comparing the marks would ask for a person after a crash between two of them.
Names are enough, so damage changes nothing. The ranks now also judge when a rebooted machine joins a running command, since an image looks like one.

**Cost.** A few folder listings at each start. One of two disks that is put back within an epoch now takes a new secret, as the manual already said.

**A second fix.** An image from the moment between joining an epoch and its first mark passed whatever had been saved since. It now needs the last saved step too.
And files that are copied into the folder of an image [no longer pass](../replaced-machines.md#copies).

**A third fix.** The images passed if the only disk that knew better was lost, even though its machine had not rebooted. That now [remembers its last save](../replaced-machines.md#what-a-machine-remembers), which stands in for the lost mark.

**What remained in 0.8.2.** Exact images of a majority's disks pass if they are fresh, or if every disk that knows better is put back too, or is lost along with its machine's memory. The machines then have the same disks, memory and commands as after their reboot and one lost disk, which must heal without a person.
A machine whose disk was put back without a reboot could know better. Its memory is not used, since the user may have put all disks back on purpose.
Nor does a machine find its last save under another path or index, or against images from over 64 starts and recoveries ago. Those two could be mended, and were not tried.
It does not help that the old machines still run: they are cut off, and [a wait for their timeout](../replaced-machines.md#old-machines-that-still-run) would fall on every reboot. With `--evict-after`, they never give up at all.

A model that had not written this argument checked it. **It holds for all that a run can store on its disks or in memory.** It leaves out the hardware, which does differ, so no proof covers that:

| Fact | Why it was not used |
| --- | --- |
| `/etc/machine-id`, the file system's UUID | They are in the image. |
| The boot's id | It changes in the twin too. |
| The board's UUID | Only root may read it. |
| A network card's address, a disk's serial number | A container or virtual machine can get a new one at each start, or show none. One lost disk would then need a person. |

This is reasoning; none of them was built. The expected failure made its images by writing new files, so it had not shown the claim. It now keeps every inode.

**The fix in 0.9.0.** [The witness](../witness.md) names the last save outside the disks, so no image can pass for a later one. Without a witness, the lost third disk needs `--accept-missing-disks`.

**Test.** In `tests/cli/witness/test_rivals.py`, `old_images_of_two_disks_do_not_stand_for_their_machines` and `nor_do_they_while_two_of_five_machines_wait`. `nor_do_they_if_the_third_disk_is_lost_but_its_machine_has_not_rebooted`. `Rivals.AnImageFromBeforeTheFirstMarkOfAnEpochLacksItsSaves`.
`nor_do_whole_images_once_the_third_disk_is_lost` tests the witness. The earlier expected failures kept only the marks, so the run began at step 0 with a notice. This one keeps all files, and 0.8.2 goes back without a word.

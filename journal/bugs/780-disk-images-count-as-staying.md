# Bug 780: successors with disk images go on beside the majority

**Found** before 0.8.0 by a model that had not written the code, and tested the guards against evicted and replaced machines.

**How it showed.** Two machines of three were cut off, and evicted the first. Their successors got older images of their disks, and were resumed with the first under the old secret. It went from saved step 38,190 back to 8,040, and both sides kept saving.

**Cause.** An image keeps the inode and time of birth by which a copy is told, and a long run has one epoch. The count compared only epochs.

**Fix.** A folder stays only if it has a file of the last step that any folder has marked in that epoch. Every disk stores a checkpoint before any marks it, so no crash fails that test. Comparing the marks would ask for a person after a crash between two of them.
Names are enough, so damage changes nothing. The ranks now also judge when a rebooted machine joins a running command, since an image looks like one.

**Cost.** A few folder listings at each start. One of two disks that is put back within an epoch now takes a new secret, as the manual already said.

**Still open.** If the images are fresh, or every disk that knows better is lost, the machines have the same disks, memory and commands as after a reboot of all and one lost disk. That must heal without a person,
so [no rule can end it](../replaced-machines.md#what-no-rule-can-end). An image from the moment between joining an epoch and its first mark also passes; that could be told, and was not tried.

**Test.** In `tests/cli/test_rivals.py`, `old_images_of_two_disks_do_not_stand_for_their_machines` and `nor_do_they_while_two_of_five_machines_wait`. `nor_do_they_once_the_third_disk_is_lost` is the expected failure.

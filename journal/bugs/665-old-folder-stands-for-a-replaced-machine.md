# Bug 665: a successor with an old folder lets both sides of a cut go on

**Found** before 0.8.0 by a model that had not written the code, and tested the new guards against evicted and replaced machines.

**How it shows.** Two machines of three are cut off, evict the first and go on. Two others take their addresses. One is empty, and one has a backup, or its folder from an earlier list.
Their `resume` with the first machine is not refused. That went from saved step 46,230 back to 0, and both sides kept saving.

**Cause.** The fix of [bug 563](563-replaced-majority-goes-on.md) passes over empty folders only. `find_absence` counts any folder with a mark as a disk of the last generation. By reading, the count of late successors has the same gap.

**Fix.** A folder counts only if it has joined the epoch of the newest mark, and is no copy. `machine-N.json` stores [both facts](../replaced-machines.md#the-rule). Late successors are judged by the same code.
Folders that were gathered inside another count only if they are of that epoch too. A folder that has lost the file takes two missing disks for a majority.

**Cost.** One synced file on each machine in each epoch. A majority that is restored from backups needs `--accept-lost-steps`.

**Test.** `tests/cli/witness/test_rivals.py`: `an_old_folder_does_not_stand_for_a_replaced_machine`, `a_backup_from_the_last_epoch_does_not_stand_for_its_machine`, and the three after that.

# Bug 665: a successor with an old folder lets both sides of a cut go on

**Found** before 0.8.0 by a model that had not written the code, and tested the new guards against evicted and replaced machines.

**How it shows.** Two machines of three are cut off, evict the first and go on. Two others take their addresses. One is empty, and one has a backup, or its folder from an earlier list.
Their `resume` with the first machine is not refused. That went from saved step 46,230 back to 0, and both sides kept saving.

**Cause.** The fix of [bug 563](563-replaced-majority-goes-on.md) passes over empty folders only. `find_absence` counts any folder with a mark as a disk of the last generation. By reading, the count of late successors has the same gap.

**Open, not tried.** Counting only folders of the newest epoch would refuse a plain `resume` after a crash between two machines' marks. It would also miss a backup from the same epoch.
A fix needs a fact that tells a disk from its copy, such as the machine's memory or [a new secret](../replaced-machines.md).

**Test.** `tests/cli/test_rivals.py`: `an_old_folder_does_not_stand_for_a_replaced_machine`, an expected failure.

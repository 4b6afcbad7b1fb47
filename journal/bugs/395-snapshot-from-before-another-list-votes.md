# Bug 395: a snapshot from before a change of the list voted in full

**Found** by a model that tested the fixes of bugs 323 and 379.

**How it showed.** A's disk was snapshot, and the run went on with the list A, B. The snapshot was put back without a reboot. With the first list, A and C evicted B, and went on
from the snapshot's step.

**Cause.** The note in memory is kept for each list, so work under another left it naming the snapshot's file. The check of bug 337 for another list's later file asks the old disk itself.

**Fix.** A second note has the list and the epoch of the machine's last start. It is kept by the run and the folder's inode and time of birth, which a snapshot shares and a copy does
not. A rank writes it, so it also covers one machine alone and `mpirun`. A history of another list with an earlier epoch has no vote. That takes one more page of memory for each run on hosts.

**What was weighed.** A note by the run alone would let a copy that went further take the original's vote. One written with the terms would do so for a command that never ran.

**Test.** `a_snapshot_from_before_another_list_makes_no_majority` in `tests/cli/machines/test_changed_lists.py`.

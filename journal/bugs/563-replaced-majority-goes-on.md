# Bug 563: a replaced majority went on beside its successors

**Found** in 0.7.1 by a model that had not written the code, and followed up the journal's leads.

**How it showed.** Two machines of three were cut off, and new ones took their addresses. The old two evicted the first machine and went on. The first and the new ones began again at step 0. Both sides saved.

**Cause.** A full list needs no vote, and an empty disk filled a place as well as the machine that had held it.

**Fix.** The old majority cannot tell this from the death of the first machine, so the other side must yield. An empty folder stands for no place in the rule of [bug 520](520-evicted-machines-go-back.md), which therefore refuses that `resume`.
Among five machines, two that wait would have admitted three successors without any `resume`. So the ranks also make that check when a successor joins (`launch/start/launcher/fence`).

**Cost.** A run with `--evict-after` that has truly lost a majority of its disks needs `--accept-lost-steps`. So the control of the bug's script, which ends the old machines but gives no such option, is now refused too.
That is right. To the first machine and the successors, a majority that was ended and one that is cut off are the same silence. If they went on in the control, they would go on in the bug, where the old majority must go on too.
A user who gives the option while the old machines live still gets two sides; the refusal says to end them. Each recovery of such a run has one more collective.

**Test.** `tests/cli/witness/test_rivals.py`: `successors_of_a_majority_do_not_go_on_beside_it`.

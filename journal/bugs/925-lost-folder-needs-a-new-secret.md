# Bug 925: a lost folder needs a new secret, though no machine was replaced

**Found** in 0.8.0 by a model that ran the scripts of all known bugs.

**How it showed.** One of two folders was removed, and the same machines were resumed. They exited with status 2.

**Cause.** [The demand for a new secret](../replaced-machines.md#the-rule) counted only folders, and an empty one may be a successor's.

**Fix.** [The machines' memory](../replaced-machines.md#the-same-machines) shows that none was replaced. That costs one more note in `/dev/shm` for each machine.

**What remained open in 0.8.2.** If half of the disks are lost, and one of their machines has also rebooted or was replaced, the run still asks for a new secret. With that, it goes on from the saved step.
The scripts of bugs 513, 515 and 516 lose a rack in this way, and give no new secret, so they fail as written. The first `resume` of a run of 0.8.0 asks too, since that noted no meetings.

**Why.** A rebooted machine with an empty disk has nothing that a successor lacks. Suppose that either half could take in such machines unasked. The second rack is replaced, and the first saves further steps with its successors.
Then the first rack loses its disks and reboots, and the old second rack comes back. It sees just one lost rack, and takes the run back. That is [bug 567](567-resuming-a-replaced-machine.md), but without the user's word.

**What was weighed.** One of the two halves could go on unasked, such as the one with the first disk. That was worked out on paper, and not built:

- It helps only if the right rack is lost. The script of 516 loses the first disk.
- A list that keeps the other half would need a new secret, which it does not today.
- Runs of 0.8.1 may have gone on with that other half under the same secret. The half that they left out could then take their steps back, unless each meeting stored which rule it was held under.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). No command asks for a new secret any more.

**Test.** `a_lost_rack_needs_no_word` in `tests/cli/witness/test_replaced_machines.py`.

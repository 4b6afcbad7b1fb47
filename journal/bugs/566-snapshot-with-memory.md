# Bug 566: a replaced machine and a snapshot with memory take saved steps back

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** One of two running machines was cut off and replaced. The other was later put back to a snapshot of its folder and `/dev/shm`, and resumed. The run went on from step 9,000, though 45,000 had been saved.

**Cause.** The only other machine's note was believed, unless this one had been paused.

**Fix.** Replacing one of two needs [a new secret](../replaced-machines.md). The bug's script gives none, so it is refused in its set-up. A first fix, the knocks, had ended less than half of the simulated cases.

**A second fix.** A backup whose files were copied back into the same folder passed for the original. [The mark now tells](../replaced-machines.md#copies), also for hard links.

**A third fix.** A disk can be put back without a reboot, as by a snapshot of its volume. Both machines then went on from the old step when they were resumed. The machine now [remembers that the old secret is barred](../replaced-machines.md#what-a-machine-remembers).

**What remained in 0.8.2.** The run still goes back if the snapshot is an exact image, brings the old secret back, and the machine's memory is lost or put back too, or the new secret was [given unasked](1083-unasked-secret-bars-nothing.md), or its [folder was copied](1132-a-copied-folder-leaves-no-bar.md) before the new secret. If both machines are resumed, [no rule can end that](../replaced-machines.md#what-no-rule-can-end).
If the old machine still runs, the snapshot must bring `/dev/shm` back. [Three ways against that](../replaced-machines.md#old-machines-that-still-run) were weighed, and one was simulated. Each makes an ordinary fault wait for 300 s or for a person. The knocks had caught a part of it, and caused two bugs.

**The fix in 0.9.0.** [The witness](../witness.md) names the last save, and no snapshot of a machine takes it back. Only a snapshot of all disks and of the witness itself passes, which is a restored backup.

**Test.** `tests/cli/witness/test_replaced_machines.py`: `it_takes_no_step_back_with_a_machine_that_was_put_back_with_its_memory`, `its_waiting_resume_takes_no_step_back` and `files_that_are_copied_back_into_their_folder_take_no_step_back`. `tests/cli/test_barred_secrets.py` has the third fix.
`a_snapshot_with_the_old_secret_takes_no_step_back` and `a_snapshot_takes_no_step_back_after_a_new_secret_that_was_not_asked_for` test the witness, and fail on 0.8.2.

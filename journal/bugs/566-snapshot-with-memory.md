# Bug 566: a replaced machine and a snapshot with memory take saved steps back

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** One of two running machines was cut off and replaced. The other was later put back to a snapshot of its folder and `/dev/shm`, and resumed. The run went on from step 9,000, though 45,000 had been saved.

**Cause.** The only other machine's note was believed, unless this one had been paused.

**Fix.** Replacing one of two needs [a new secret](../replaced-machines.md). The bug's script gives none, so it is refused in its set-up. A first fix, the knocks, had ended less than half of the simulated cases.

**A second fix.** A backup whose files were copied back into the same folder passed for the original. [The mark now tells](../replaced-machines.md#copies), also for hard links.

**What remains.** The run still goes back if the snapshot is an exact image, and brings the old secret back too. If both machines are resumed, [no rule can end that](../replaced-machines.md#what-no-rule-can-end).
If the old machine still runs, the snapshot must also bring `/dev/shm` back. [Leases would end that](../replaced-machines.md#a-second-reading), but were only simulated. The knocks had caught a part of it, and caused two bugs.

**Test.** `tests/cli/test_replaced_machines.py`: `it_takes_no_step_back_with_a_machine_that_was_put_back_with_its_memory`, `its_waiting_resume_takes_no_step_back` and `files_that_are_copied_back_into_their_folder_take_no_step_back`. The expected failure is `a_snapshot_with_the_old_secret_takes_no_step_back`.

# Bug 567: resuming a replaced machine beside a lost disk takes saved steps back

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it shows.** One of two machines is replaced. Later the other loses its disk, and the old machine is resumed in place of its successor. The run goes on from the old machine's step.

**Cause.** That was exactly a rightful `resume` after one lost disk of two, so a boot script could give it.

**Fix.** Such a start is refused without [a new secret](../replaced-machines.md) in a new file, and the refusal says to resume a successor if there is one. The bug's script gives none, so it is refused in its set-up. Leases did not end it in simulation.

**What remained in 0.8.2.** A user who gives a new secret to the old machine still takes the run back, which [no rule can end](../replaced-machines.md#what-no-rule-can-end). The start then says that it rests on one disk.

**The fix in 0.9.0.** [The witness](../witness.md) names the successor's last save, whatever the secret. The old machine is refused until the user accepts the lost steps.

**Test.** `tests/cli/witness/test_replaced_machines.py`: `resuming_it_takes_no_step_back`. `fault_simulation` no longer excuses the loss.
`it_takes_no_step_back_even_with_a_new_secret` tests the witness, and fails on 0.8.2.

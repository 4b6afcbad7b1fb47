# Bug 564: a replaced machine's waiting `resume` took saved steps back

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** One of two machines was cut off while its `resume` waited, and was replaced. The successor saved step 42,000 and went down, and the other machine lost its disk. When the cut ended, the run went on from step 9,015.

**Cause.** A `resume` counted as the user's word that its machine was not replaced, however long it had been cut off.

**Fix.** The replacement needs [a new secret](../replaced-machines.md), so the old machine reaches nobody. A first fix, the knocks, is described there too.

**Cost.** A new secret for one lost disk of two. The bug's script gives none, so it is refused in its set-up.

**Test.** `tests/cli/witness/test_replaced_machines.py`: `its_waiting_resume_takes_no_step_back`, and `generation_simulation successions`.

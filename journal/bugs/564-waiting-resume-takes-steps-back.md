# Bug 564: a replaced machine's waiting `resume` took saved steps back

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** One of two machines was cut off while its `resume` waited, and was replaced. The successor saved step 42,000 and went down, and the other machine lost its disk. When the cut ended, the run went on from step 9,015.

**Cause.** A `resume` counted as the user's word that its machine was not replaced, however long it had been cut off.

**Fix.** [The knocks](../replaced-machines.md) (`launch/agreement/cut_watch`). A machine that could not reach the only other disk does not go on with an empty or rebooted machine whose command came later.

**Cost.** A `resume` that is given while the only other machine is still down must be given again. A start that rests on one disk takes 2 s longer. A firewall that imitates the other machine's refusals hides a cut.

**Test.** `tests/cli/test_replaced_machines.py`: `its_waiting_resume_takes_no_step_back`, and `generation_simulation ways`.

# Bug 683: a late machine of a shared folder made the other disk's machine exit

**Found** before 0.8.0 by a model that had not written the code, and checked histories of faults against the promises.

**How it showed.** Two machines shared a folder, and a third had its own. The first was switched on 4 s after the others were resumed. The third exited, and said that it could not reach the only other disk. No release had this bug.

**Cause.** It knocked only at that disk's first machine.

**Fix.** The knocks are deleted, since [a new secret](../replaced-machines.md) does their job. A `resume` again waits for any machine that is switched off.

**Test.** `tests/cli/witness/test_replaced_machines.py`: `a_resume_waits_for_a_machine_that_is_switched_off`.

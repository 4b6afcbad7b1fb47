# Bug 667: a third machine that was switched on late made both healthy machines exit

**Found** before 0.8.0 by a model that had not written the code, and tested the new guards against evicted and replaced machines.

**How it showed.** The first machine of three was evicted, and the run was stopped. The other two were resumed with the whole list while the first was still off. When it came, both exited with status 3,
and said that they could not reach the only other disk. No release had this bug: it came with the fix of [bug 564](564-waiting-resume-takes-steps-back.md).

**Cause.** The folder's mark says that the run had two disks, but not where. `CutWatch` knocked at the first other machine of the new list.

**Fix.** It first knocked at a machine of the last generation, which left [bug 683](683-late-fellow-of-a-shared-folder.md). The knocks are now deleted, since [a new secret](../replaced-machines.md) does their job.

**Test.** `tests/cli/witness/test_replaced_machines.py`: `two_disks_wait_for_a_third_machine_that_is_switched_off`.

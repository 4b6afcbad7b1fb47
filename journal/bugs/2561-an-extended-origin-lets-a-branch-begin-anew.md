# Bug 2561: a branch's job begins anew once its origin was extended

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** `branch --resume` on empty disks began at the origin's new step, and gave another record.

**Cause.** The record's key depended on the origin's step, which the command does not fix.

**Fix.** [The pointer](../witness-pointers.md)'s key does not.

**Test.** `a_branchs_job_finds_it_after_its_origin_was_extended` in `tests/cli/witness/test_pointers.py`.

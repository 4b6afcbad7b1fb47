# Bug 2563: a replaced witness that comes back lets old disks take saved steps back

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** An old disk beside an empty one believed the old record, and went on from its old step with status 0.

**Cause.** Nothing that the old disk could find told of the new witness.

**Fix.** [The pointer](../witness-pointers.md) is newer than the disk's name of a witness, and so takes its place. That page also shows why nothing can help a start that reaches no pointer. What is left is [2863](2863-a-start-that-reaches-no-pointer.md).

**Test.** `old_disks_do_not_believe_a_witness_that_was_replaced` in `tests/cli/witness/test_pointers.py`.

# Bug 2562: one disk's image from before the run had a witness takes it back

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A run grew from one machine to three, with a named witness. The first disk got its early image back, and `resume` went on from there with status 0.

**Cause.** That disk names no witness, and nothing in the default folders led to a named one.

**Fix.** [The pointer](../witness-pointers.md) in the home folder does.

**Test.** `a_disk_from_before_the_witness_does_not_go_back_alone` in `tests/cli/witness/test_pointers.py`.

# Bug 2787: `branch` does not follow the pointer

**Found** by a model that tested the changes for 0.11.0 and had not written them. Release 0.10.0 has it too.

**How it showed.** A disk's image from before the run's present witness came back. `resume` was refused, but `branch` began at the image's old step without a word.

**Cause.** It asked only the witness that the origin's marks name.

**Fix.** It first looks for [a pointer](../witness-pointers.md) of the origin that is newer than those marks.

**Test.** `nor_does_a_branch_from_them` and `a_disk_from_before_the_witness_does_not_go_back_alone` in `tests/cli/witness/test_pointers.py`.

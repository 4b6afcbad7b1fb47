# Bug 829: a copy of a run with uneven marks needs a new secret

**Found** before 0.8.0 by a model that had not written the code, and tested the record under faults.

**How it showed.** A run on two disks crashed between its marks, and was copied whole. The next `resume` crashed before any mark, and the one after that demanded a new secret. No release has this bug.

**Cause.** The folder with the older mark had joined a later epoch itself, and so passed for an original, beside which the other copy did not count.

**Fix.** Whether a run was copied whole now goes only by whether each folder's mark is a copy, whatever it has joined since.

**Test.** `nor_does_a_copy_whose_marks_were_uneven_after_another_crash` in `tests/cli/witness/test_replaced_machines.py`.

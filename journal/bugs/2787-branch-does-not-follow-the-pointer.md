# Bug 2787: `branch` does not follow the pointer

**Found** by a model that tested the changes for 0.11.0 and had not written them. Release 0.10.0 has it too.

**How it shows.** A disk's image from before the run's present witness comes back. `resume` is refused, but `branch` begins at the image's old step without a word.

**Cause.** `step_by_witness_of` and `survey_origin` ask only the witness that the origin's marks name.

**Open.** No fix was tried. The search for pointers is part of `Custody`, which needs a running group, so it must first be made usable outside a run.

**Test.** `nor_does_a_branch_from_them` in `tests/cli/witness/test_pointers.py` is an expected failure.

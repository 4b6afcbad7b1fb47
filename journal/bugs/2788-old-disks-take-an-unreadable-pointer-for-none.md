# Bug 2788: old disks take an unreadable pointer for none

**Found** by a model that tested the changes for 0.11.0 and had not written them. Release 0.10.0 has it too.

**How it shows.** It takes three faults: old disks, a replaced witness that is mounted again, and pointers that cannot be read. `resume` or `branch` then goes back to the old step without a word.

**Cause.** A failed look refuses a start only if its disks name no witness.

**Open.** No fix was tried. To refuse every such start would let a hanging home folder stop each run that has a sound witness, so it needs a narrower rule.

**Test.** `nor_do_they_if_the_pointers_cannot_be_read` in `tests/cli/witness/test_pointers.py` is an expected failure.

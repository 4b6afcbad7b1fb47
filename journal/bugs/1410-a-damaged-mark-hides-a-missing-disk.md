# Bug 1410: without a witness, a damaged mark hid that a disk was missing

**Found** before the witness's release, by a model that had not written it.

**How it showed.** One of two disks went on alone, at the user's word. The other one's mark decayed, and it was resumed alone. It went on from its old step without a question.

**Cause.** Only a mark counts the disks, and without one the present disks were taken for all.

**Fix.** The checkpoints then tell. If some part is there only as a copy, the disk that owns it is missing.

**Test.** `Witnessed.WithoutOneNoLostMarkHidesAMissingDisk` in `tests/checkpoint/witness_test.cpp`.

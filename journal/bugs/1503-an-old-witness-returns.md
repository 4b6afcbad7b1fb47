# Bug 1503: an old witness that came back outvoted its mirror

**Found** before the witness's release, by a model that had not written it.

**How it showed.** The witness's folder was unmounted, and the run went on with a mirror of it. The old folder came back. An old disk that was resumed with the mirror as `--witness` went on from its old step.

**Cause.** The search ended at the first record, which was the one that the disk names.

**Fix.** It reads both places, and takes the record with the later epoch. Without the option, nothing leads such a disk to the mirror. So the manual says to remove a record that comes back after it was replaced.

**Test.** `Witnessed.AnOldPlaceThatReturnsYieldsToItsMirror` in `tests/checkpoint/witness_test.cpp`.

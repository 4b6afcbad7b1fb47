# Bug 1500: the copy of a witness that had moved still spoke for the run

**Found** before the witness's release, by a model that had not written it.

**How it showed.** The user copied the witness's folder to a new server, resumed with that as `--witness`, and switched the old one off. Old disks with the same option then went on from the copy's step.

**Cause.** The record had moved under a new key, beside the copy. Old disks found nothing at the old address, and took the copy for the record under a new name.

**Fix.** A move also closes a record of the old key in the new place. And a record that is found elsewhere than the run's files say vouches for no missing disk, since it may be an old copy.

**Test.** `Witnessed.AMoveClosesACopyInItsNewPlace` in `tests/checkpoint/witness_test.cpp`.

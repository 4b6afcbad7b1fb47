# Bug 1501: after a crash in a save, a damaged mark still hid a missing disk

**Found** before the witness's release, by a model that had not written it.

**How it showed.** As [1410](1410-a-damaged-mark-hides-a-missing-disk.md), but the run had been killed during a save.

**Cause.** That fix looked only at the newest checkpoint, which had no copy yet.

**Fix.** It looks at all that are kept.

**Test.** `Witnessed.WithoutOneNoLostMarkHidesAMissingDisk` in `tests/checkpoint/witness_test.cpp`.

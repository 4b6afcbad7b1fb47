# Bug 1401: a lost etcd had no printed way on

**Found** before the witness's release, by a model that had not written it.

**How it showed.** `resume` waited for an hour, and printed its own command again. `--new-witness` alone did the same.

**Cause.** Nothing tells an etcd that is gone from one that is away, and the stored `--witness` named it again.

**Fix.** A start that waits for its witness names both options at once.

**Test.** `Witnessed.AStartThatWaitsForItSaysHowToReplaceIt` in `tests/checkpoint/witness_test.cpp`.

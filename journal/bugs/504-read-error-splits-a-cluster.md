# Bug 504: one read error in an upgrade split a cluster

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** After the first `resume` of a run of 0.5.1, every later one said that the machines had different runs.

**Cause.** `load_document` gave an empty model, and the digest of its names went into one machine's `run.json`.

**Fix.** The model is read whole through [the reading layer](../reading-layer.md) before it is parsed. A cluster that 0.7.1 has split goes on once the odd machine's folder is moved away.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_in_an_upgrade_splits_no_cluster`.

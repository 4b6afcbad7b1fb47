# Bug 39: readers believed another model's files

**Found by.** A model that tested the operator's tools of 0.4.0 independently.

**How it showed.** After one run's backup was copied over another's, `spikes`, `weights` and `branch` used the other
model's record and state, with status 0.

**Cause.** Only a recovery compared the files' digests. A reader cannot compute that digest without building the wiring,
and an origin's was taken from the files themselves.

**Fix.** `RecordReader`, `open_checkpoint` and `origin_in` refuse a folder whose files have different digests, and take
no part with another one from a subfolder. That does not see a folder whose `checkpoints/` and `record/` were replaced
whole. So each mark also holds a label from the host, which the program's readers compare with `run.json`. Marks of
earlier releases have none, so there only a mixture is found. A reader now opens every segment once at its start.

**Test.** `tests/cli/folders/test_mixed_models.py`, and `Readers.RefuseAFolderThatMixesTwoModels` in
`tests/checkpoint/readers_test.cpp`.

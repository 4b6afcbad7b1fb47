# Bug 1407: a job that gets only other nodes begins at step 0

**Found** before 0.9.0 by a model that had not written the code, and tested the witness.

**How it showed.** A job with local folders gave `run --resume` each time. The second got none of the first's nodes, began at step 0 and ended with status 0, beside a witness that named step 500. Release 0.8.2 does the same.

**Cause.** The witness's record is found by the run's id, which was random and only on the disks.

**Fix.** With `--resume`, a new run keeps its record under a key that follows from the user, the folder's absolute path, the model and the origin. The repeated command so finds the record, and needs `--accept-lost-steps`.
`run.json` keeps the key. A plain `run` asks for a new run, and has its random id as the key.

The first try gave the run's id that value. But the machines' notes in `/dev/shm` go by the id, so they took the second run for a straggler of the first, and dismissed it.

The path as it was typed would also cover nodes that have the folder in different places. But `--out run` in two projects would then share one record, and each would take it from the other.

**What remains.** The record is not found under another absolute path, as `promises.md` says. A first command without `--resume` was [bug 2557](2557-a-first-command-without-resume-hides-the-witness.md).

**Test.** `a_repeated_command_that_finds_only_empty_disks_begins_anew_only_at_the_users_word` in `tests/cli/witness/test_witness.py`.

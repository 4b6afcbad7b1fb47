# Bug 2786: a restored backup ends a run that has a new witness

**Found** by a model that tested the changes for 0.11.0 and had not written them. No release had it.

**How it showed.** A witness's folder was lost, and the run went on there with `--new-witness`. When the backup was copied back, the run exited with status 3.

**Cause.** The new record has the old key, and counted its swaps from 1. So the backup's version looked newest.

**Fix.** A record's count begins at the time of its creation. The clock only orders two records that were made a loss of the witness apart, and no swap depends on it.

**Test.** `PassesOverABackupOfARecordThatItHasReplaced` in `tests/checkpoint/folder_witness_test.cpp`.

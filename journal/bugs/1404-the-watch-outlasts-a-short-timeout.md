# Bug 1404: a short `--progress-timeout` kept a crashed run from other machines

**Found** before the witness's release, by a model that had not written it.

**How it showed.** Each `resume` on machines with other names ended with status 3, and blamed rank 0.

**Cause.** Rank 0 alone watched the record for 12 s, to see whether the run was live.

**Fix.** All ranks take each turn of the watch together.

**Test.** `Witnessed.OtherMachinesWatchItForLongerThanTheirTimeout` in `tests/checkpoint/witness_test.cpp`.

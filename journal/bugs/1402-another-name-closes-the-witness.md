# Bug 1402: another name for the same witness could close its only record

**Found** before the witness's release, by a model that had not written it.

**How it showed.** `--witness` named the same etcd with one more member, or a link to the folder. After a crash in that start, every `resume` said that the record was lost.

**Cause.** That counted as a move, which wrote a pointer into the old record and then wrote the new one again. Both were the same, so the crash left a record that pointed to itself.

**Fix.** A record [moves under a new key](../witness.md#moves).

**Test.** `Witnessed.AnotherNameOfItsFolderOutlastsACrashAtAnySwap` in `tests/checkpoint/witness_test.cpp`.

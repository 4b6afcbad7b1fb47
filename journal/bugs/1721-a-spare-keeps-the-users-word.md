# Bug 1721: a spare kept the user's word for a later eviction

**Found by.** A model that tested spares independently.

**How it showed.** All machines were resumed with `--new-witness --accept-missing-disks`. Later the witness's record went out of sight, and a machine died. The spare that took its place made the run create
a second witness unasked, so both sides of a cut could have reported saves. A stopped spare also printed these flags, and `--accept-lost-steps`, in its command to go on.

**Cause.** A launcher dropped the flags once its ranks had started, and a spare has none. One process's word counts for all.

**Fix.** It also drops them once it hears that the run goes on without it.

**Test.** `tests/cli/evictions/test_spares.py`: `test_a_spare_does_not_keep_the_users_word_for_later`.

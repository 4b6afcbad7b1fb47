# Bug 324: a machine that froze in its start took back what a shorter list had extended

**Found** by a model that tested the fix of bug 287.

**How it showed.** As bug 287, where the others had gone on by a shorter `--hosts` instead of an eviction.

**Cause.** The epoch and its age were read only from the file of the present list and index.

**Fix.** Like the count of commands, they now outlive a change of the list. A machine that has gone on alone writes no history, so there the newest
epoch in its folder counts, with the time of its record. Taking the epoch itself for a time failed: alone, it only counts up.

**Test.** The two tests of a machine `that_froze_in_its_start` in `tests/cli/machines/test_changed_lists.py`.

# Bug 889: a lost mark spared the new secret

**Found** in 0.8.0 by a model that had not written the code, and tested the fix of 773.

**How it showed.** One of two machines was replaced, and the other had lost `record/saved*`. The empty disk was taken in under the old secret. No loss was shown.

**Cause.** Without any mark the run counted as new, so the empty folder was as up to date as the other.

**Fix.** If no folder has a mark, the disks are counted against the last meeting that [the fix of 822](822-two-replaced-machines-go-on-unasked.md) notes. Folders of 0.8.0 have no such note until they are resumed once.

**Test.** `a_disk_that_has_lost_its_mark_still_asks_for_a_new_secret` in `tests/cli/witness/test_replaced_machines.py`.

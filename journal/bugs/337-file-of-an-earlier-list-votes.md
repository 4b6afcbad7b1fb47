# Bug 337: a history file of an earlier list voted again

**Found** by a model that tried the [leads of the cluster](../leads-of-the-cluster.md).

**How it showed.** A run went from A, B, C to B, C, D, which evicted B and saved. Resumed with the first list, A and B evicted C and joined as a rival
generation. They stopped only because they could not load B's checkpoint without C. Had B kept its index, they would have waited.

**Cause.** `generation-N.json` is named by the index. Under another index the earlier file stayed, with its vote and its note.

**Fix.** A file counts as missing if one of another list in the folder has a later epoch. Files of earlier releases have no epoch, so two of those are judged
as before.

**Test.** `test_a_file_from_before_another_list_has_no_vote` in `tests/cli/machines/test_changed_lists.py`.

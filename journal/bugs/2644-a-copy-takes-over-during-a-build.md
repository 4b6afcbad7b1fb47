# Bug 2644: a copy takes a live run over while rank 0 builds

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Rank 0 crashed, and built for over 12 s. A copy that was resumed meanwhile went on, and the run exited with status 3.

**Cause.** The others renewed the record only while rank 0 was missing, and its successor answered long before it had a claim.

**Fix.** The launcher's memory holds the record's name beside the claims, and [several ranks renew](../witness-pointers.md#who-shows-that-a-run-is-live) from their start until the new epoch's claim. A run that has stopped to move neurons also shows as live again.

**Test.** `nor_one_whose_ranks_all_answer_and_have_not_claimed_it_again` in `tests/cli/witness/test_witness.py`.

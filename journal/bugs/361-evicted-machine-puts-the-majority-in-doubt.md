# Bug 361: an evicted machine with a later epoch put the running majority in doubt

**Found** by a model that tested the fixes of bugs 324 and 332.

**How it showed.** An evicted machine ran for a moment with another list, and then called its old fellows. At their next loss, two of three evicted nobody.

**Cause.** Any later epoch of the run made a member doubt its vote, as a successor might have had its place. This one was of another list.

**Fix.** The epoch of a machine that the member knows to be evicted says nothing.

**Test.** `test_an_evicted_machine_with_a_later_epoch_costs_the_others_no_vote` in `tests/cli/machines/test_changed_lists.py`.

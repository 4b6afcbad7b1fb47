# Bug 822: two replaced machines take the run back, and no new secret is asked for

**Found** before 0.8.0 by a model that had not written the code, and tested the record under faults.

**How it shows.** Of A, B and C, C is replaced. B dies in that recovery, after it has joined and before its mark, and is replaced too. The successors save and go down, A loses its disk, and the old B and C are resumed with it. They go on from the old step.

**Cause.** `find_absence` judges by the newest mark that is present. B and C both have only the old one, and so count as two of three. That B has joined a later epoch, and this C has not, is not used.

**Fix.** Each folder notes every start or recovery twice before any has its mark: that it has joined, and that all have. If the absent disks of such a *meeting* would be enough to go on, a start counts against that meeting.
See [the meetings](../replaced-machines.md#meetings) for the ways that were rejected, and the cost.

The same mistake stood in two more places. Successors could have marks under a new secret that the staying disk took for unused, and gave to their own successors. And a start that fails early leaves its epoch's number to the next, so its folders passed for members of that one.

**Tests.** In `tests/cli/witness/test_replaced_machines.py`: `one_that_died_in_the_recovery_of_a_successor_does_not_vouch_for_the_predecessor` and `successors_use_up_a_new_secret_though_the_machine_that_stays_has_no_mark`. The tests of meetings in `tests/launch/rivals_test.cpp`.

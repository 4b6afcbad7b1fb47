# Bug 822: two replaced machines take the run back, and no new secret is asked for

**Found** before 0.8.0 by a model that had not written the code, and tested the record under faults.

**How it shows.** Of A, B and C, C is replaced. B dies in that recovery, after it has joined and before its mark, and is replaced too. The successors save and go down, A loses its disk, and the old B and C are resumed with it. They go on from the old step.

**Cause.** `find_absence` judges by the newest mark that is present. B and C both have only the old one, and so count as two of three. That B has joined a later epoch, and this C has not, is not used.

**Open; no fix was tried.** Judging by the newest epoch that any has joined would end it. But then one lost disk of three would need a person if it fails when only one of the others has noted an epoch.
To tell the two apart, `machine-N.json` would have to note which folders joined.

**Test.** `one_that_died_in_the_recovery_of_a_successor_does_not_vouch_for_the_predecessor` in `tests/cli/test_replaced_machines.py` is an expected failure.

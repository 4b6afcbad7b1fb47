# Bug 2631: a recovery writes beyond the budget

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A branch on eight processes held 249 MB of a budget of 240 MB for a moment, before it rightly stopped.

**Cause.** Each process got an allowance before the leader copied the record, and spent it afterwards without measuring. No measurement left room for the others' allowances.

**Fix.** The room is shared out once the record is restored, in [leases](../disk-budget.md#keeping-within-the-budget) of a size that all know. Each measurement leaves room for the others' leases, and a larger write is cut into pieces.

**Test.** `test_the_processes_of_a_recovery_stay_within_a_budget_that_is_too_small` in `tests/cli/disks/test_planned_room.py`.

# Bug 825: a copied run is refused if one `machine-N.json` is damaged

**Found** before 0.8.0 by a model that had not written the code, and tested the record under faults.

**How it showed.** All three folders of a run were copied, and one lost that file. `resume` demanded a new secret. No release has this bug.

**Cause.** A folder without the file passed for the one original, beside which copies do not count.

**Fix.** On three disks or more, [it counts as a copy](781-two-backups-count-as-staying.md). On two, such a run still needs a new secret, since it looks like an original beside a backup.

**Test.** `nor_does_a_copy_of_three_disks_with_a_damaged_machine_file` in `tests/cli/witness/test_replaced_machines.py`.

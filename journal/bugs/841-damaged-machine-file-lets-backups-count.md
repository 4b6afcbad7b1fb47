# Bug 841: a damaged `machine-N.json` lets two backups count as staying

**Found** before 0.8.0 by a model that had not written the code, and tested the latest guards against replaced machines.

**How it shows.** Two machines of three are cut off, and evict the first. Their successors get backups that have the first's last saved step, and the first's `machine-0.json` is damaged.
`resume` asks neither for a new secret nor for `--accept-lost-steps`. It went on from step 10,020 with 35,070 saved, and both sides kept saving. With the file intact, it is refused.

**Cause.** Since bugs [781](781-two-backups-count-as-staying.md) and 825, `standing_of` takes a folder without that file for a copy. If it is the only original, `those_up_to_date` finds that the run was copied whole.

**Fix.** A folder is a copy only if a file shows that. The mark now can, since it holds [the identity of its own file](../replaced-machines.md#copies). On three disks or more, a folder without `machine-N.json` still does not stay, but it no longer makes the run look copied whole.
A folder whose mark could not be listed was left out of the count, with the same effect. That failure now ends the command.

**Cost.** Two `statx` for each mark on several disks. A run of 0.8.0 that was copied whole, and has lost one of those files, needs a new secret once.

**Test.** `two_backups_need_a_new_secret_beside_an_original_with_a_damaged_machine_file` in `tests/cli/witness/test_replaced_machines.py`.

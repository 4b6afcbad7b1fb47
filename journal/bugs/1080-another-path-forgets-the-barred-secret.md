# Bug 1080: another path forgot the barred secret

**Found** in 0.8.2's tests by a model that had not written the code. It was a rest of [565](565-two-replaced-machines-vouch.md) and [566](566-snapshot-with-memory.md).

**How it showed.** The machine that had stayed lost its disk, and was resumed with the old secret in a folder on another disk. The run went on from step 1,275, with 9,030 saved. Another spelling of the same path did that too, and so did a snapshot that was mounted elsewhere.

**Cause.** The text of the folder's path named the note of a barred secret.

**Fix.** The note has no path now. It lists the meetings to which it applies; see [what a machine remembers](../replaced-machines.md#what-a-machine-remembers). So a backup from before the last new secret is now refused with the old one under any path, until the machine reboots.

**Test.** `replaced_machines_take_no_step_back` ("lost, moved") in `tests/cli/test_barred_secrets.py`.

# Bug 773: no new secret was demanded if the staying disk had lost `machine-N.json`

**Found** as a lead, by reading, of the model that wrote [that demand](../replaced-machines.md). Another model reproduced it. It is in no release.

**How it showed.** One of two disks was emptied, and the other lost that file. The run took the empty disk in under the old secret.

**Cause.** `run.json` has only the secrets before the last command's.

**Fix.** The launchers also count the secrets that the mark has [for the library](710-library-demands-no-new-secret.md). The last secret's path is still only in the lost file.

**Test.** `tests/cli/witness/test_replaced_machines.py`: `a_disk_that_has_lost_its_machine_file_still_knows_its_secret`.

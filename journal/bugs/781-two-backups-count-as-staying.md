# Bug 781: two backups count as staying beside a lost or evicted disk

**Found** before 0.8.0 by a model that had not written the code, and tested the guards against evicted and replaced machines.

**How it showed.** Two machines of three went on behind a cut. Their successors got backups, and were resumed with the third, whose disk was empty or evicted. Nothing was refused, and both sides kept saving.

**Cause.** Copies count if the whole run was copied. That was judged among the folders of the newest epoch only, so less evidence got a milder verdict.

**Fix.** Copies count only if every member's folder is one. On three disks or more, a folder without `machine-N.json` counts as a copy too. On two it does not, since one lost file would then need a person.

**Cost.** A run that is copied whole and takes in an empty folder in the same command needs a new secret. So does one lost disk of three together with another's `machine-N.json`.

**Test.** `nor_do_two_backups_beside_a_folder_that_knows_less` and `nor_do_two_backups_that_lack_their_machine_files` in `tests/cli/witness/test_rivals.py`.

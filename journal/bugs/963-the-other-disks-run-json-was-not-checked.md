# Bug 963: the other disks' run.json was not checked

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it showed.** The second of two disks lost `run.json` and its spare in a live run, which recovered and exited with 0. After the loss of the first disk, nothing opened the run. 0.8.0 had this too.

**Cause.** The check of bug 859 covered only the model's files. Only rank 0 wrote `run.json` anew, and only at the end.

**Fix.** On several disks, one rank of each machine reads `run.json` in each epoch and at the end, and writes it anew if it is missing or damaged. The spare comes back with the next start.

**Test.** `test_a_recovery_puts_back_each_disks_manifest` and `test_a_finished_run_has_its_manifest_on_every_disk` in `tests/cli/disks/test_damaged_edges.py`.

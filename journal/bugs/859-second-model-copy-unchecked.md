# Bug 859: the other disks' copies of the model were not checked

**Found** in 0.8.0 by a model that had not written the code, and checked records under faults.

**How it showed.** A bit of the second disk's `model.toml` decayed in a live run, which went through a recovery and finished. After the loss of the first disk, nothing opened the run.

**Cause.** Only the first machine checked its copy at the end, and a recovery noticed only damaged edges.

**Fix.** One rank for each further disk checks its copy in each epoch, and at the end. If it is damaged, the machine rejoins and fetches it, as it did for edges. That reads the model's files twice more in a run, and once more in each recovery.

**Test.** `a_recovery_mends_each_disks_model` and `a_finished_run_has_its_model_on_every_disk` in `tests/cli/disks/test_damaged_edges.py`.

# Bug 2000: a start with spares blamed them for lost state

**Found by.** A model that recorded histories, with the fault `all_disks_old` of `tests/promises/churn.py`.

**How it showed.** A run with `--spares` was resumed from old images of all its disks. It exited with status 3, and said that the checkpoint "cannot be loaded without the machines that are missing", although all had come.
The printed `resume` then failed in the same way each time. Without spares, the start exits with 2 and names `--accept-lost-steps`. No step was lost.

**Cause.** The ranks take spares for evicted machines, and a run without some of its machines stops before it asks the witness.

**Fix.** A start that the witness will refuse goes on to that refusal.

**Test.** `tests/cli/evictions/test_spares.py`: `test_a_start_that_lacks_saved_state_is_refused_as_without_spares`.

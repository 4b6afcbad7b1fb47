# Bug 2578: `branch` on a machine that waits as a spare begins at its old step

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** It kept the folder's last checkpoint, of step 48000, while the origin had saved 132000.

**Cause.** Any command in a folder made it a live origin, and only an ended origin's witness was asked.

**Fix.** A live origin's witness is asked too, before anything is kept. A folder that works marks that step a moment later, so `branch` waits up to 5 s for it, and then needs `--accept-lost-steps`.

**Test.** `a_waiting_machine_does_not_branch_from_its_old_step` in `tests/cli/evictions/test_spares_and_origins.py`.
